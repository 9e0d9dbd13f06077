# A second upgrade, after going back, never started

**Found by** a model that tested upgrades.

**How it showed.** The node waited for a later journal.

**Cause.** The manual's way back left `secrets/voters-term` in place, and the guard against stale voters rightly obeyed it.

**Fix.** The way back restores `secrets/` too. No code changed.

**Test.** The tester's script serves once that note is gone.

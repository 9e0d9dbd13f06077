# Periods of pandas read back as bare numbers

**Found by** a model that tested the clients.

**How it showed.** 2024-01 read back as 648. Intervals lost their closed side.

**Cause.** An extension type that is not Arrow's own is stored as its storage type.

**Fix.** The client refuses pandas' extension types, at any depth.

**Test.** `tests/client/test_exact_or_refused.py`.

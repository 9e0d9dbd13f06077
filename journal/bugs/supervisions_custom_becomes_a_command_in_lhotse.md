# A supervision's `custom` could become a command in Lhotse

**Found by** a model that tested the exports, by reading the code.

**How it showed.** Lhotse read an object in an exported supervision's `custom` as a recording with a `command` source, which it runs when that audio is loaded. Any writer could store one.

**Cause.** A cut's own objects were exported as text, but a supervision's were not.

**Fix.** An object with a key by which Lhotse knows a recording, an array or an image goes as text. Others, such as translations, stay objects. A `custom` or `alignment` that is no JSON object leaves its sample out, with a report.

**Cost.** A supervision's honest arrays and recordings are text too. Their files were never exported.

**Tests.** The last two in `tests/corpus/test_export_keeps_meaning.py`.

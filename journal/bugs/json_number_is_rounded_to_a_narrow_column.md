# A JSON number is rounded to a narrow column

**Found by** a model that tested undoing and imports.

**Promise.** Every cell reads back as it was given, or is refused.

**How it shows.** Where the branch's column is `float32`, 1700000061.5 is stored as 1700000000, and 1e-60 as 0, with status 0. Release 0.7.0 refused the file.

**Cause.** `_narrowed` gives JSON's floats the branch's width, and only an overflow is refused.

**Fix.** A float takes the narrow type only if it keeps its value or prints as it was written. Otherwise the import stops, as in 0.7.0.

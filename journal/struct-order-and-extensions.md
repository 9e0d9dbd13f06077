# Struct fields match by name, and Arrow's extension types stay

**Problem.** Two workers whose JSON listed the same keys in another order could not merge. A tensor of 4 by 3 came back as a
list of 12. A filtered DataFrame stored its index, so the same rows with a fresh index were a conflict. And format 1 had hashed
all three into op records, and the first into the names of replaced values.

## Order of fields

| option | result |
| --- | --- |
| Sort fields on the way in | One order everywhere, but a column no longer reads back as it was written, and a copy of an old pin gets another digest. Not built. |
| Keep a branch's first order, and match by name (chosen) | Later segments are reordered as they are read, by the code that widens null types. |

Hashes that cross branches must not depend on that order, so requests and value names sort the fields. A request is also hashed
as format 1 would have, if that differs, and either matches. That is why the server drops an index, and not the client.

The first idea for old value names was to give a first revision both names. Working through a replace, a replace back and a merge
showed that the spare name stays alive, and lets a rival win silently. So a value has one name: the old one if the other side
records it, or else the new. Where both kinds of history meet, the worst case is a needless conflict.

## Which extension types

A type that a Python library registers exists only in processes that imported it. A node would see field metadata where a folder's
engine saw a class, and one pin would have two schemas. So only the types that Arrow itself defines are kept.

Surprises: pyarrow writes an identity permutation into tensors from NumPy, and then cannot make an empty table of that type, so it
is dropped. Arrow has no kernels for `json`, `uuid` or `bool8`, so keeping them broke filters until those were given storage types.

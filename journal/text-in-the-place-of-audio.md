# Text under a clip's name is reported, and other unknown bytes are named

**The problem.** A corpus that was cloned without Git LFS imported with status 0, and its pointers of 130 bytes became payloads. So did saved error pages. Only a missing `import/duration` showed it.

| option | result |
| --- | --- |
| Report all that no decoder reads | It refuses samples with no header, and codecs that FFmpeg's build lacks, which trainers may read well. |
| Report all that is text | Short samples can pass for text, and "text" has no sharp edge. |
| Look only at the first character | Two in 256 clips with no header begin with `<` or `{`. |
| **Report a pointer, HTML, XML or JSON, and name the rest** | Chosen. The first 512 bytes must begin as that kind does, and hold no control character. Random samples pass the second test about once in 10^23. |

The check lies where every layout's audio is opened, so folders, tars, Parquet, buckets and links share it. The fast path for plain files already measures each one, and asks only about those of no length.

A payload may be meant to be text: `import_rows` takes any bytes, and an export must import back. So the check needs the source to call the bytes audio, by a suffix or by a column other than `payload`.
Nobody means to store a pointer, so one is also refused in the place of a transcript, a table, a shard or a file of any suffix.

**Random samples were the wrong test.** Quiet G.711 has no control character, and is full of brackets, so real clips that began with `{}` or `[[` were refused. JSON must now show a key or a value, or be a few brackets alone. Blank lines before a page no longer count towards the 512 bytes.

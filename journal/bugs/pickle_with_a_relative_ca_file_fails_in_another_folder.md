# A pickle with a relative CA file failed in another job's folder

**Found by** a model that tested the [fix for relative CA files](relative_ca_file_breaks_loader_workers.md), which caused it. No release had it.

**How it showed.** Two jobs each had a `ca.pem` in their folder. Once the first folder was gone, the second job could not use the first one's pickle: "the CA file cannot be read".

**Cause.** `connect` kept only the absolute path.

**Fix.** The path marks with `/./` where the relative name began, so pickles keep their form. If the file is absent and the program has connected to that URL with no other, the name is looked for in its folder, and kept once found.

**Cost.** Errors show the `/./`.

**Test.** `tests/client/test_ca_files.py`.

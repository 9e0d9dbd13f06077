# A restore to a path that cannot be made waited for the whole timeout

**Found by** a model that tested the clients.

**Cause.** Opening a folder took all but three kinds of `OSError` for an outage. So `connect` and every command waited likewise.

**Fix.** A read-only file system, a name that is too long, a loop of links and a place where no folder can be made are refused at once. So is a folder that is deleted just as it is opened.

**Test.** `test_a_folder_that_cannot_be_made_is_refused_without_a_retry`, in `tests/behaviour/test_connecting.py`. It makes `mkdir` fail, and mounts nothing.

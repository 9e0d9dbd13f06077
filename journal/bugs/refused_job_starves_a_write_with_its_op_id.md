# A job that was refused again and again starved another's write with its op id

**Found by** a model that tested the barring of tries. No release had it.

**It showed** as a large import that ended in `Unavailable`, beside another team's job that had the same op id and retried bad data. That job's token had no right to the import's branch.

**Cause.** Each refusal barred every try of the op id, though the token was checked only against the ref that the sender named. A barred client began again with no limit.

**Fix.** The key of a bar covers the ref that the token was let in for, and the request's arguments. A client that is barred again after its `timeout` raises `Unavailable`, and says why.
The manual also claimed that no earlier try lands after a refusal. A live copy of the job sends its try again, as it should, and may land it. The manual now says so.

**Not done.** The key leaves out the data, since the store has no hash of data that it cannot read, or of an upload that it refused at the start. So the same call on the same branch, with the same op id and other data, is still barred. That breaks no promise: its client sends it again at once, and it lands. Only a refusal during each of its tries holds it back, and it then ends in `Unavailable`.

**Cost.** A key stays if another request takes its op id.

**Tests.** `tests/client/test_failed_calls.py` and `tests/simulation/test_barred_tries.py`.

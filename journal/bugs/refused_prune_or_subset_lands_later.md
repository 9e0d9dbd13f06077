# A refused prune or subset lands later

**Found by** a model that tested the core.

**Promise.** After `InvalidInput`, or `Unauthorized` alone, no ended call of that request lands later. The order of the values of `isin` may differ within one request.

**How it shows.** A proxy delays the first try.

- `branch prune` tries again, finds the branch protected meanwhile, and exits 1. Once it is unprotected, the late try deletes it. `branch delete` stops its first try.
- `pin(where=)` is `Unavailable`. Resubmitted with its values in another order, as a set gives them in another process, it is `InvalidInput` for the column's type. Once that is mended, the late try makes the pin, and takes the op id.

**Cause.** `delete_merged` sends `DeleteBranches` by `Session.call`, so nothing bars its tries. `create_ref` sorts the filter for `Intent.request`, but `Intent.call` and the client's `BarTries` hash it as it was given.

**Fix.** After an unanswered try, a prune resubmits each refused delete alone, which bars it. A call's hash leaves the filter out.

**Test.** `tests/client/test_refusals_are_final.py`.

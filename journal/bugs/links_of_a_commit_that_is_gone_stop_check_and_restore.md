# The links of a commit that is gone stop `check`, `restore` and `link absorb`

**Found by** a model that tested the operator's tools before 0.8.0. Release 0.7.0 passes both stories.

**Promise.** A backup copies one instant of a running store. If the store has lost an object that no ref holds, a backup and a restore leave out the commits that need it. `check` verifies what refs hold.

**It shows** after a job has linked a clip, and was deleted by force. The commands time out with "there is no object".

- With no fault: a backup that is made while `gc` runs is called whole, and `check` of it fails.
- If the job's last commit is lost, `check` and `link absorb` fail on the store. If that or any object that it needs is lost, `restore` fails too, also when it is repeated.

**Cause.** `first_rows` in `collect/linked.py` reads the commit that wrote each segment with links. A backup leaves out packs that are condemned or gone, while their segments are still in its log.

**Fix.** A collected commit has no links. If it is lost, all the rows of its segment count, since a merge may show them.

**Test.** `test_links_are_found_though_the_commit_that_wrote_them_is_lost` in `tests/corpus/test_links_keep_bytes.py`. [The script](scripts/links_of_a_commit_that_is_gone_stop_check_and_restore.py) first showed it.

# Store named through a link and dots is another folder

**Found by** a model that tested the clients.

**Promise.** Only `import`, `link add`, `branch create` and `restore` make a store, and making one is announced.

**How it shows.** `scripts` is a symbolic link to `project/scripts`, and a job names `--store scripts/../store`, as `$(dirname $0)/../store` does. To every other program that is `project/store`.
Hedgerow finds a store there, but then makes and uses a new one, `./store`, with no word. Reads see an empty store, and writes succeed and are not in the named one.

**Cause.** `client/store.py` uses `os.path.abspath`, which drops `..` without following links. The command line's `is_store` asks the system. A backup's folder is named in the same way.

**Fix.** Stores, backups and places are named through `util.paths.absolute`, which follows a link only where `..` comes after it.

**Test.** `test_dots_after_a_link_lead_where_the_system_goes` in `tests/storage/test_rights.py`. [The script](scripts/store_named_through_a_link_and_dots_is_another_folder.py) first showed it.

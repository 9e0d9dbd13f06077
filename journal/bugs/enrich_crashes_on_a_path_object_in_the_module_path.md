# Enrich crashes on a path object in the module path

**Found by** a model that tested the clients.

**Promise.** Any worker may call `enrich`, and every error derives from `HedgerowError`.

**How it shows.** After the common line `sys.path.append(Path(__file__).parent)`, which Python ignores, every `enrich` with work to do raises `TypeError: sequence item 6: expected str instance`.

**Cause.** `heartbeat_proxy._Parent.tell` joins all of `sys.path` for its child's `PYTHONPATH`.

**Fix.** The entries are made text.

**Test.** `test_a_path_object_in_the_module_path_does_no_harm` in `tests/enrich/test_heartbeat_proxy.py`. [The script](scripts/enrich_crashes_on_a_path_object_in_the_module_path.py) first showed it.

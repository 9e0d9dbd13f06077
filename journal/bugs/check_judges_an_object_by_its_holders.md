# `check` judged an object by its holders, and not by its state

**Found by** a model that tested coded objects, before 0.7.0 was released.

**It showed** by reading, in three ways.

- Owners that all had something, but of different ks, were not short of copies.
- An object with a damaged fragment was noted as lost, while machines that had the rest were away.
- If all answered, and some were not whole, one look was enough to call an object missing. A fragment may move during it.

**Fix.** What is not covered is short. What may come back gets no verdict. An object that nobody shows is looked for twice.

**Tests.** `tests/simulation/test_check_in_an_outage.py` and `test_coded_objects.py`.

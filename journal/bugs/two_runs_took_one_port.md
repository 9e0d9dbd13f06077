# Two tests on one machine took the same port

**Found by** a full run of the tests, beside other tests and clusters.

**It showed** once, in `test_a_leader_that_loses_files_writes_them_again`. A node could not bind a port that had been free two seconds earlier, when the test reserved it.

**Cause.** Ports are claimed in the folder for temporary files, and each of those runs had its own `TMPDIR`. So none saw another's claims. We did not catch the process that held the port.

**Fix.** None in the product. Full runs that go side by side now share the folder of claims, as they do with one `TMPDIR`. By itself, the test passed 20 times beside a full load.

**Test.** None.

"""What every operation goes through, whatever it does.

Start at `operation`: under one op id there is one outcome, however often the request is sent. `directory` resolves
names, `intake` checks a write's data, and `pooling` shares calls among many small operations.
"""

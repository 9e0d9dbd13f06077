"""What an operator gives every node: the cluster file (`config`) and the `secrets`.

Start at `config`, which checks the file as it reads it. `setup` writes both for a new cluster.
"""

"""The benchmark: the main job, driven through the public client, with every answer checked.

Start at `run`. A `driver` in each process takes jobs from the `plan`, and `review` and `oracle` check the store after.
"""

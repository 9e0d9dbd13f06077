"""Giving a store a long history of the lab's kinds of job, with every answer checked. Start at `run`."""

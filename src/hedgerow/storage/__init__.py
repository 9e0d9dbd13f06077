"""The two things that the engine stands on, and the places that can hold them.

Start at the interfaces, which say what is durable when a call returns. `refs` is a small transactional map, kept by
`folder_refs` or by a cluster's journal. `objects` never change, and are kept by `folder`, `object_logs` or `s3`.
"""

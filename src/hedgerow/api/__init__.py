"""What callers and stores agree on, and every layer may use. There is no I/O here.

`outcomes` are the answers of operations. They are stored as well as sent, so their fields keep their order.
`limits` says what a request may hold, and `access` who may make it.
`timeouts` says when a silent process counts as failed.
"""

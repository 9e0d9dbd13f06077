"""What a node's log leaves out."""

import logging

import pytest

from hedgerow.cluster.node.json_logs import _is_news


@pytest.mark.parametrize("error, is_news", [(ConnectionResetError, False), (ConnectionResetError(), True)])
def test_a_handshake_that_was_reset_is_not_logged(error, is_news):
    assert (
        _is_news(logging.makeLogRecord({"msg": "failed", "exc_info": (type(error), error, None)})) == is_news
    )

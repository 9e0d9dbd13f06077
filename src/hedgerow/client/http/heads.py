"""The head of an HTTP reply."""

from functools import lru_cache
from http import HTTPStatus

import httptools

from hedgerow.api.hosts import BUSY_HEADER, CROWDED_HEADER, MAP_HEADER

MAX_BYTES = 1 << 16
_END = b"\r\n\r\n"


class ForeignReply(ConnectionError):
    """What came is not a node's reply. A proxy may have made it, after passing the request on."""

    def __init__(self, status: int | None = None) -> None:
        super().__init__("it is not a hedgerow node" + (f", and answered HTTP {status}" if status else ""))


class Head:
    def __init__(self, text: bytes) -> None:
        self.size = len(text)
        self.body_size: int | None = None
        self.keeps_alive = self.is_crowded = self.is_busy = False
        self.map = b""
        self._parser = httptools.HttpResponseParser(self)
        try:
            self._parser.feed_data(text)
            self.status = self._parser.get_status_code()
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            raise ForeignReply from None
        finally:
            del self._parser  # It refers back to this.
        self.is_interim = HTTPStatus.CONTINUE <= self.status < HTTPStatus.OK

    @staticmethod
    def starting(received: bytes) -> "Head | None":
        """The first head in what has been received, or None if more must come."""
        if (end := received.find(_END, 0, MAX_BYTES)) >= 0:
            return _parsed(received[: end + len(_END)])
        if len(received) > MAX_BYTES:
            raise ForeignReply
        return None

    def on_header(self, name: bytes, value: bytes) -> None:
        if (name := name.lower()) == b"content-length":
            self.body_size = int(value)
        elif name == MAP_HEADER:
            self.map = value
        elif name == CROWDED_HEADER:
            self.is_crowded = True
        elif name == BUSY_HEADER:
            self.is_busy = True

    def on_headers_complete(self) -> None:
        self.keeps_alive = self._parser.should_keep_alive()


_parsed = lru_cache(256)(Head)
"""Answers of one size have one head."""

"""The page's HTTP: on loopback, behind a secret, and with nothing but GET."""

import mimetypes
import secrets
from contextlib import suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from typing import Any
from urllib.parse import parse_qs, urlencode

import jinja2

from hedgerow import HedgerowError, InvalidInput, NotFound, Store, Unauthorized, Unavailable
from hedgerow.api.limits import short_commit_id
from hedgerow.cli import output
from hedgerow.cli.ui import pages
from hedgerow.cli.ui.pages import Query

_HOST = "127.0.0.1"
_HTML = "text/html; charset=utf-8"
_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "media-src blob:; img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_STATUSES = {
    NotFound: HTTPStatus.NOT_FOUND,
    InvalidInput: HTTPStatus.BAD_REQUEST,
    Unauthorized: HTTPStatus.FORBIDDEN,
    Unavailable: HTTPStatus.SERVICE_UNAVAILABLE,
    HedgerowError: HTTPStatus.INTERNAL_SERVER_ERROR,
}
_STATIC = {file.name: file for file in (files(__package__) / "static").iterdir()}


def _link(page: str, **query: object) -> str:
    return f"{page}?{urlencode({name: value for name, value in query.items() if value}, doseq=True)}"


_TEMPLATES = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__), autoescape=True, undefined=jinja2.StrictUndefined
)
_TEMPLATES.globals.update(link=_link, output=output)
_TEMPLATES.filters.update(text=output.safe, number="{:,}".format, short=short_commit_id)


class Server(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, store: Store, port: int) -> None:
        super().__init__((_HOST, port), _Handler)
        self._store = store
        self._root = f"/{secrets.token_urlsafe(24)}/"
        self.url = f"http://{_HOST}:{self.server_port}{self._root}"

    def answer(self, target: str) -> tuple[HTTPStatus, str, bytes]:
        """The status, the content's type and the content."""
        if not secrets.compare_digest(target[: len(self._root)].encode(), self._root.encode()):
            return HTTPStatus.FORBIDDEN, "text/plain", b"Open the whole address that `hedgerow ui` printed.\n"
        name, _, asked = target.removeprefix(self._root).partition("?")
        name, query = name or "refs", Query(parse_qs(asked))
        if name in _STATIC:
            return HTTPStatus.OK, mimetypes.guess_type(name)[0] or "", _STATIC[name].read_bytes()
        try:
            if name == "clip":
                return HTTPStatus.OK, "application/octet-stream", pages.playable(self._store, query)
            if name not in pages.PAGES:
                raise NotFound("there is no such page")
            return HTTPStatus.OK, _HTML, _render(name, pages.PAGES[name](self._store, query))
        except HedgerowError as error:
            status = next(status for kind, status in _STATUSES.items() if isinstance(error, kind))
            return status, _HTML, _render("error", {"error": error})


def _render(name: str, content: dict[str, Any]) -> bytes:
    return _TEMPLATES.get_template(f"{name}.html").render(content).encode()


class _Handler(BaseHTTPRequestHandler):
    server: Server
    timeout = 60

    def do_GET(self) -> None:
        status, kind, body = self.server.answer(self.path)
        self.send_response(status)
        for header in (_HEADERS | {"Content-Type": kind, "Content-Length": str(len(body))}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def handle(self) -> None:
        with suppress(ConnectionError):  # The reader has gone on to another page.
            super().handle()

    def log_message(self, format: str, *args: Any) -> None:
        """Each line would hold the secret."""

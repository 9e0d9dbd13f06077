"""`hedgerow ui`: a page for reading a store. `server` answers the browser, with what `pages` reads."""

from contextlib import suppress

import click

from hedgerow import InvalidInput, Store
from hedgerow.cli.options import store_option
from hedgerow.cli.ui.server import Server


@click.command()
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="Default: any free one.")
@store_option
def ui(store: Store, port: int) -> None:
    """Serve a page on this machine for reading the store, and print its address. Ctrl-C ends it.

    Whoever has the address can read what you can, from this machine.
    """
    store.pins()  # A wrong token or URL is reported here, and not in the browser.
    try:
        server = Server(store, port)
    except OSError as error:
        raise InvalidInput(f"cannot listen on port {port} ({error.strerror}): give another --port") from None
    with server, suppress(KeyboardInterrupt):
        click.echo(server.url)
        server.serve_forever()

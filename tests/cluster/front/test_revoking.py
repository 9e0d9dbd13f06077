"""A revocation that is acknowledged has happened."""

import asyncio
from types import SimpleNamespace

from hedgerow.folder.opening import open_folder
from hedgerow.service.handlers import tokens as handlers
from hedgerow.service.tokens import CreateToken, RevokeToken, digest_of


def test_it_is_tried_again_if_its_transaction_fails(tmp_path):
    async def main():
        engine = await open_folder(tmp_path)
        await handlers.create_token(engine, CreateToken("ada", 0, digest_of("secret"), "write"))
        _, revision = await handlers._read(engine.refs, "ada")
        failures = [None]

        async def commit(*given):
            return failures.pop() if failures else await engine.refs.commit(*given)

        refs = SimpleNamespace(get=engine.refs.get, commit=commit)
        await handlers.revoke_token(SimpleNamespace(refs=refs), RevokeToken("ada", revision))
        return await handlers.unrevoked_tokens(engine.refs)

    assert asyncio.run(main()) == []

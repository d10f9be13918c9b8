# A node listened on only the first address of its name

Found by independent testing of the platform (a model). With `localhost` in `sql_address`, IPv4 clients were refused while the node was `synced`.

**Cause.** The SQL and HTTP servers each bound the first result of their own look-up.

**Fix.** Both use `bind_acceptors`, which binds each distinct address. It skips those that the machine does not have, because a name that also lists other hosts used to work if the local address came first. `peer_address` stays one address: its UDP socket has one source, and peers try every address of a name.

**Test.** `test_node_listens_on_every_address_of_its_name`.

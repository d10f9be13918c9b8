# The example scanner and proxy misbehaved

- **Found by** independent testing of clients (a model).
- **Symptoms:** `scanner.py` never left a paused or full node, and crashed with 26000 after six resends. Through `haproxy.cfg`, cancel requests were dropped.
- **Causes:** the scanner had no reply timeout and relied on libpq to try the next host, and psycopg 3.1 records a skipped Parse as prepared. The proxy sent a cancel request, which is a new connection, to the node with the fewest connections.
- **Fix:** the scanner breaks a silent connection after 5 s, rotates its hosts and prepares nothing. The proxy keeps each client host on one node.
- **Rejected:** forwarding cancel requests through the log would let unauthenticated clients write to it, and could cancel a later statement.
- **Cost:** the proxy balances client hosts instead of connections. A session on another site's node cannot be cancelled through it once a local node is back.
- **Tests:** `tests/cluster/clients/test_example_failover.py`.

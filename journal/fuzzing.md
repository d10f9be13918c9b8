# Fuzzer runs

`routine_fuzzer` parses SQL and PL/pgSQL bodies. It has run 196,272 inputs without coverage guidance, and found nothing.

The last runs of the others used one core each for 7 minutes, and found nothing.

| Fuzzer | Input | Executions | Edges covered |
|---|---|---|---|
| `protocol_fuzzer` | Handshakes and sessions of the PostgreSQL protocol | 57,270 | 12,285 |
| `copy_fuzzer` | Text, CSV and binary `COPY` data | 809,668 | 519 |
| `peer_message_fuzzer` | Replication messages | 6,735,344 | 1,687 |
| `packet_fuzzer` | Peer datagrams | 714,760 | 1,143 |
| `log_fuzzer` | Log files | 1,321,783 | 1,846 |
| `value_fuzzer` | Values of SQL types | 3,397,135 | 5,571 |

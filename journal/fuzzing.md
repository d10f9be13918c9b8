# Fuzzing the decoders

Every decoder of bytes from a client, a peer or a disk has a libFuzzer target. The simulator supplies the corpus of
peer messages. Each of these runs used one core for 7 minutes, and found nothing.

| Fuzzer | Input | Executions | Edges covered |
|---|---|---|---|
| `protocol_fuzzer` | Handshakes and sessions of the PostgreSQL protocol | 57,270 | 12,285 |
| `copy_fuzzer` | Text, CSV and binary `COPY` data | 809,668 | 519 |
| `peer_message_fuzzer` | Replication messages | 6,735,344 | 1,687 |
| `packet_fuzzer` | Peer datagrams | 714,760 | 1,143 |
| `log_fuzzer` | Log files | 1,321,783 | 1,846 |
| `value_fuzzer` | Values of SQL types | 3,397,135 | 5,571 |

With libFuzzer's defaults, the inputs of `protocol_fuzzer` stayed too short for a sequence of messages, so it
runs with `-len_control=0 -max_len=400`.

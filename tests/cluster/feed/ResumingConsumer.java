import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Resumes as Debezium does: it stores and confirms the LSN of its last message, even within a
 * transaction, starts the next stream there, and skips messages until it meets that LSN again.
 *
 * <p>Each input line has a JDBC URL and a row count. The consumer prints its LSN and the first
 * column of that many inserted rows on one line, and leaves the stream open.
 */
public class ResumingConsumer {
  private record Message(char type, LogSequenceNumber lsn, String key) {}

  private static LogSequenceNumber storedLsn = LogSequenceNumber.INVALID_LSN;
  private static LogSequenceNumber storedCommitLsn = LogSequenceNumber.INVALID_LSN;

  private static Message readMessage(PGReplicationStream stream) throws Exception {
    ByteBuffer buffer = stream.read();
    char type = (char) buffer.get();
    if (type == 'R') {
      return readMessage(stream);
    }
    String key = null;
    if (type == 'I') {
      // The table's OID, 'N', the column count and 't' precede the length of the first column.
      byte[] bytes = new byte[buffer.position(buffer.position() + 8).getInt()];
      buffer.get(bytes);
      key = new String(bytes, StandardCharsets.UTF_8);
    }
    return new Message(type, stream.getLastReceiveLSN(), key);
  }

  /** Returns the messages that it had to read, and that the consumer has not processed. */
  private static List<Message> skipProcessedMessages(PGReplicationStream stream) throws Exception {
    List<Message> messages = new ArrayList<>();
    while (true) {
      Message message = readMessage(stream);
      if (message.lsn.equals(storedLsn)) {
        return new ArrayList<>();
      }
      messages.add(message);
      if (message.type == 'C') {
        if (message.lsn.compareTo(storedCommitLsn) > 0) {
          return messages;
        }
        messages.clear();
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    String options = "&replication=database&assumeMinServerVersion=9.4&preferQueryMode=simple";
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    // The driver closes a connection that becomes unreachable.
    List<PGConnection> openConnections = new ArrayList<>();
    for (String line; (line = input.readLine()) != null; ) {
      String[] fields = line.split(" ");
      var api = DriverManager.getConnection(fields[0] + options).unwrap(PGConnection.class);
      var stream = api.getReplicationAPI().replicationStream().logical().withSlotName("slot")
          .withStartPosition(storedLsn).withSlotOption("proto_version", 1)
          .withSlotOption("publication_names", "feed").withSlotOption("messages", true).start();
      openConnections.add(api);
      var pendingMessages = skipProcessedMessages(stream).iterator();
      List<String> keys = new ArrayList<>();
      while (keys.size() < Integer.parseInt(fields[1])) {
        Message message = pendingMessages.hasNext() ? pendingMessages.next() : readMessage(stream);
        storedLsn = message.lsn;
        if (message.type == 'C') {
          storedCommitLsn = message.lsn;
        } else if (message.type == 'I') {
          keys.add(message.key);
        }
      }
      stream.setFlushedLSN(storedLsn);
      stream.setAppliedLSN(storedLsn);
      stream.forceUpdateStatus();
      System.out.println(storedLsn.asString() + " " + String.join(" ", keys));
    }
  }
}

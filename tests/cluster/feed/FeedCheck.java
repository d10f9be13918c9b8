import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import org.postgresql.PGConnection;

/** Prints the message types of two streams, each of which confirms one transaction. */
public class FeedCheck {
  public static void main(String[] arguments) throws Exception {
    String options = "&replication=database&assumeMinServerVersion=9.4&preferQueryMode=simple";
    try (Connection writer = DriverManager.getConnection(arguments[0]);
        Connection reader = DriverManager.getConnection(arguments[0] + options)) {
      var api = reader.unwrap(PGConnection.class).getReplicationAPI();
      api.createReplicationSlot().logical().withSlotName("jdbc").withOutputPlugin("pgoutput").make();
      for (String statement : new String[] {"INSERT INTO items VALUES (1)", "DELETE FROM items"}) {
        writer.createStatement().execute(statement);
        var stream = api.replicationStream().logical().withSlotName("jdbc")
            .withSlotOption("proto_version", 1).withSlotOption("publication_names", "feed").start();
        for (char type = 0; type != 'C'; System.out.print(type)) {
          ByteBuffer message = stream.read();
          type = (char) message.get();
        }
        stream.setFlushedLSN(stream.getLastReceiveLSN());
        stream.forceUpdateStatus();
        stream.close();
      }
    }
  }
}

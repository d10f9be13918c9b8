import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A depot scanner that records each scan exactly once, through any number of node failures.
 *
 * <p>Usage: java -cp /usr/share/java/postgresql.jar Scanner.java JDBC_URL DEVICE_ID DEPOT_ID
 *
 * <p>Reads lines of "DEVICE_SEQUENCE PARCEL_ID" from standard input. The URL lists several nodes,
 * nearest first: jdbc:postgresql://east-1,east-2,central-1/quorate?user=scanner
 */
public final class Scanner {
  private static final String UNIQUE_VIOLATION = "23505";
  // Lost a conflict or a deadlock; nothing was written.
  private static final Set<String> CONFLICT_SQLSTATES = Set.of("40001", "40P01");
  // Outside the primary component, not synced, shutting down, or overloaded. Class 08 adds lost
  // connections and unknown outcomes.
  private static final Set<String> FAILOVER_SQLSTATES =
      Set.of("25006", "57P03", "57P01", "53000", "53300");
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final String url;
  private final int deviceId;
  private final int depotId;
  private Connection connection;

  Scanner(String url, int deviceId, int depotId) {
    this.url = url;
    this.deviceId = deviceId;
    this.depotId = depotId;
  }

  /**
   * Returns once the scan is committed, by this call or an earlier one. After any exception the
   * scan may still commit, so repeat it with the same deviceSequence.
   */
  void recordScan(long deviceSequence, long parcelId) throws SQLException, InterruptedException {
    long startTime = System.nanoTime();
    while (true) {
      try {
        sendScan(deviceSequence, parcelId);
        return;
      } catch (SQLException error) {
        String sqlstate = String.valueOf(error.getSQLState());
        if (sqlstate.equals(UNIQUE_VIOLATION)) {
          return; // An attempt whose outcome was unknown did commit.
        }
        boolean needsFailover = sqlstate.startsWith("08") || FAILOVER_SQLSTATES.contains(sqlstate);
        boolean hasTimedOut = System.nanoTime() - startTime > TIMEOUT.toNanos();
        if (hasTimedOut || !(needsFailover || CONFLICT_SQLSTATES.contains(sqlstate))) {
          throw error;
        }
        if (needsFailover) {
          System.err.println("reconnecting after: " + error.getMessage());
          closeConnection();
          Thread.sleep(ThreadLocalRandom.current().nextLong(50, 200));
        }
      }
    }
  }

  private void sendScan(long deviceSequence, long parcelId) throws SQLException {
    if (connection == null) {
      // The driver tries the hosts in order, and skips those that are down or not synced.
      Properties properties = new Properties();
      properties.setProperty("connectTimeout", "2");
      properties.setProperty("socketTimeout", "10");
      connection = DriverManager.getConnection(url, properties);
    }
    // One round trip and one transaction. The scan's key makes a resend change nothing.
    try (PreparedStatement statement =
        connection.prepareStatement(
            "INSERT INTO scans VALUES (?, ?, ?, ?);"
                + "UPDATE parcels SET depot_id = ?, scan_count = scan_count + 1 WHERE id = ?")) {
      statement.setLong(1, parcelId);
      statement.setInt(2, deviceId);
      statement.setLong(3, deviceSequence);
      statement.setInt(4, depotId);
      statement.setInt(5, depotId);
      statement.setLong(6, parcelId);
      statement.execute();
    }
  }

  private void closeConnection() throws SQLException {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      System.err.println("usage: Scanner JDBC_URL DEVICE_ID DEPOT_ID");
      System.exit(1);
    }
    Scanner scanner =
        new Scanner(arguments[0], Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      if (!line.isBlank()) {
        String[] fields = line.strip().split("\\s+");
        scanner.recordScan(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        System.out.println("recorded " + fields[0]);
      }
    }
    scanner.closeConnection();
  }
}

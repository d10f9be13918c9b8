import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;
import org.postgresql.PGConnection;

/** Exercises pgJDBC against the JDBC URL in the first argument. */
public class JdbcCheck {
  interface SqlAction {
    void run() throws SQLException;
  }

  static void assertEquals(Object actual, Object expected) {
    if (!Objects.deepEquals(actual, expected)) {
      throw new AssertionError("actual=" + actual + " expected=" + expected);
    }
  }

  static void assertSqlState(String expected, SqlAction action) {
    try {
      action.run();
    } catch (SQLException error) {
      assertEquals(error.getSQLState(), expected);
      return;
    }
    throw new AssertionError("expected SQLSTATE " + expected);
  }

  static List<String> readColumn(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  /** The driver switches to named statements and binary formats at the fifth execution. */
  static void checkTypes(Connection connection) throws SQLException {
    PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO jdbc_parcels (weight, seen, code, label, stops) VALUES (?, ?, ?, ?, ?)",
            Statement.RETURN_GENERATED_KEYS);
    PreparedStatement select =
        connection.prepareStatement("SELECT * FROM jdbc_parcels WHERE id = ?");
    for (int index = 0; index < 12; ++index) {
      Object[] values = {
        new BigDecimal(index + ".250"),
        OffsetDateTime.parse("2024-05-06T07:08:09.123456Z"),
        UUID.randomUUID(),
        new byte[] {0, (byte) index},
        new int[] {1, index}
      };
      for (int column = 0; column < values.length; ++column) {
        insert.setObject(column + 1, values[column]);
      }
      assertEquals(insert.executeUpdate(), 1);
      select.setLong(1, Long.parseLong(readColumn(insert.getGeneratedKeys(), "id").get(0)));
      if (index == 9) {
        connection.createStatement().execute("ALTER TABLE jdbc_parcels ADD note text");
      }
      ResultSet row = select.executeQuery();
      assertEquals(row.next(), true);
      assertEquals(row.getBigDecimal("weight"), values[0]);
      assertEquals(row.getObject("seen", OffsetDateTime.class), values[1]);
      assertEquals(row.getObject("code"), values[2]);
      assertEquals(row.getBytes("label"), values[3]);
      assertEquals(row.getArray("stops").getArray(), new Integer[] {1, index});
    }
  }

  static void checkTransactions(Connection connection) throws Exception {
    connection.setAutoCommit(false);
    assertEquals(connection.getTransactionIsolation(), Connection.TRANSACTION_SERIALIZABLE);
    PreparedStatement insert = connection.prepareStatement("INSERT INTO jdbc_parcels VALUES (?)");
    for (int id = -1; id >= -1000; --id) {
      insert.setInt(1, id);
      insert.addBatch();
    }
    assertEquals(Arrays.stream(insert.executeBatch()).sum(), 1000);
    Savepoint savepoint = connection.setSavepoint();
    insert.setInt(1, -1);
    assertSqlState("23505", insert::executeUpdate);
    connection.rollback(savepoint);
    long copiedCount =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY jdbc_parcels (id) FROM STDIN", new StringReader("-1001\n"));
    assertEquals(copiedCount, 1L);
    connection.commit();

    Statement select = connection.createStatement();
    select.setFetchSize(64);
    ResultSet rows = select.executeQuery("SELECT id FROM jdbc_parcels WHERE id < 0");
    assertEquals(readColumn(rows, "id").size(), 1001);
    select.setQueryTimeout(1);
    assertSqlState("57014", () -> select.execute("SELECT pg_sleep(1000)"));
    connection.rollback();
    connection.setAutoCommit(true);
  }

  static void checkMetadata(Connection connection) throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    String table = "jdbc_parcels";
    assertEquals(metadata.getDatabaseMajorVersion(), 15);
    assertEquals(
        readColumn(metadata.getTables(null, "public", "jdbc%", new String[] {"TABLE"}), "TABLE_NAME"),
        List.of(table));
    assertEquals(
        readColumn(metadata.getColumns(null, "public", table, "%"), "TYPE_NAME"),
        List.of("bigserial", "numeric", "timestamptz", "uuid", "bytea", "_int4", "text"));
    assertEquals(
        readColumn(metadata.getPrimaryKeys(null, "public", table), "COLUMN_NAME"), List.of("id"));
    assertEquals(
        readColumn(metadata.getIndexInfo(null, "public", table, true, true), "INDEX_NAME"),
        List.of("jdbc_parcels_pkey"));
    assertEquals(readColumn(metadata.getImportedKeys(null, "public", table), "FK_NAME"), List.of());
    ResultSet rows = connection.createStatement().executeQuery("TABLE " + table);
    assertEquals(rows.getMetaData().isAutoIncrement(1), true);
  }

  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      connection
          .createStatement()
          .execute(
              "CREATE TABLE jdbc_parcels (id bigserial PRIMARY KEY, weight numeric(8, 3),"
                  + " seen timestamptz, code uuid, label bytea, stops int[])");
      checkTypes(connection);
      checkTransactions(connection);
      checkMetadata(connection);
      assertEquals(connection.isValid(0), true);
    }
    System.out.println("passed");
  }
}

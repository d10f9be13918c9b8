import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Prints its node's name, queries until it gets an error, prints that, and connects again. */
public final class JdbcHostList {
  private static String fetchNodeName(Connection connection) throws SQLException {
    String query = "SELECT name FROM quorate.nodes WHERE is_local";
    try (ResultSet result = connection.createStatement().executeQuery(query)) {
      result.next();
      return result.getString(1);
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      System.out.println(fetchNodeName(connection));
      while (true) {
        Thread.sleep(50);
        fetchNodeName(connection);
      }
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
    }
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      System.out.println(fetchNodeName(connection));
    }
  }
}

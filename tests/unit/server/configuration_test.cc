#include "server/configuration.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "server/errors.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* valid_text = R"(cluster_name = "tevrano"
credentials_directory = "credentials"
memory_budget = "2GiB"

[[nodes]]
name = "east-1"
site = "east"
peer_address = "127.0.0.1:7401"
sql_address = "[::1]:5441"
http_address = "127.0.0.1:8441"
data_directory = "data/east-1"

[[nodes]]
name = "west-1"
site = "west"
weight = 2
peer_address = "127.0.0.1:7402"
sql_address = "127.0.0.1:5442"
http_address = "127.0.0.1:8442"
data_directory = "/srv/west-1/"
memory_budget = "1.5 GB"
verify_interval = "1h30m"
)";

Configuration parse_text(const std::string& text) {
  return parse_configuration(text, "/etc/quorate/quorate.toml");
}

TEST(ConfigurationTest, ResolvesPathsAndOverrides) {
  const Configuration configuration = parse_text(valid_text);
  const NodeConfiguration& east = configuration.get_node("east-1");
  const NodeConfiguration& west = configuration.get_node("west-1");
  EXPECT_EQ(configuration.credentials_directory, "/etc/quorate/credentials");
  EXPECT_EQ(east.data_directory, "/etc/quorate/data/east-1");
  EXPECT_EQ(west.data_directory, "/srv/west-1");
  EXPECT_EQ(format_address(east.sql_address), "[::1]:5441");
  EXPECT_EQ(east.settings.memory_budget, 2147483648U);
  EXPECT_EQ(west.settings.memory_budget, 1500000000U);
  EXPECT_EQ(west.settings.verify_interval, std::chrono::minutes(90));
  EXPECT_EQ(east.weight, 1U);
  EXPECT_EQ(west.weight, 2U);
  EXPECT_EQ(configuration.count_nodes_on_host(east), 2U);
}

TEST(ConfigurationTest, AcceptsByteOrderMarkAndCarriageReturns) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(valid_text, {{"\n", "\r\n"}});
  EXPECT_EQ(parse_text(text + "\r\n\r\n").get_descriptors(),
            parse_text(valid_text).get_descriptors());
}

TEST(ConfigurationTest, NodesOnDifferentHostsMayShareAddressesAndDirectories) {
  const Configuration configuration =
      parse_text(absl::StrReplaceAll(valid_text, {{"127.0.0.1:7402", "west.example.com:7401"},
                                                  {":8442", ":8441"},
                                                  {"/srv/west-1/", "data/east-1"}}));
  EXPECT_EQ(configuration.count_nodes_on_host(configuration.nodes[0]), 1U);
}

TEST(ConfigurationTest, ErrorsNameTheLocationKeyAndValue) {
  struct Case {
    const char* original;
    const char* replacement;
    const char* expected_message;
  };
  for (const Case& test_case : std::initializer_list<Case>{
           {"cluster_name", "clustername", R"(quorate.toml:1:1: unknown key "clustername")"},
           {"weight", "kind = 'replica'\nweight", "has no vote"},
           {"weight", "kind = 'witness'\nweight", "witnesses are not supported"},
           {"weight", "wieght", R"(:16:1: unknown key "wieght")"},
           {"site = \"west\"", "", R"(:13:1: missing key "site")"},
           {"\"2GiB\"", "2048", ":3:17: memory_budget = 2048: expected a size"},
           {"2GiB", "2G", R"(memory_budget = "2G": expected a size)"},
           {"2GiB", "1MiB", "at least 256MiB"},
           {"2GiB", "99999999999TiB", "expected a size"},
           {"2GiB", "nanGiB", "expected a size"},
           {"= 2", "= -1", "weight = -1: expected an integer from 0 to 1000"},
           {"= 2", "= 2.0", "weight = 2.0: expected an integer"},
           {"1h30m", "90", R"(verify_interval = "90": expected a duration)"},
           {":7402", "", R"(peer_address = "127.0.0.1": expected "host:port")"},
           {":7402", ":70000", "a port from 1 to 65535"},
           {":7402", ":8441", "also the http_address of node east-1"},
           {"127.0.0.1:7402", "0.0.0.0:7402", "that the other nodes can reach"},
           {"\"west-1\"", "\"east-1\"", "another node has the same name"},
           {"\"west-1\"", "\"../west\"", R"(name = "../west": expected 1 to 63 letters)"},
           {"/srv/west-1/", "./data//east-1/", "already used by node east-1"},
           {"\"tevrano\"", "tevrano", "quorate.toml:1:"},
       }) {
    const std::string text =
        absl::StrReplaceAll(valid_text, {{test_case.original, test_case.replacement}});
    EXPECT_THAT([&] { parse_text(text); },
                ThrowsMessage<OperationError>(HasSubstr(test_case.expected_message)));
  }
}

TEST(ConfigurationTest, RefusesTooManyNodesAndDeepNesting) {
  std::string text = "cluster_name = 'c'\ncredentials_directory = 'c'\n";
  for (int index = 0; index < 10; ++index) {
    text += fmt::format(
        "[[nodes]]\nname = 'n{0}'\nsite = 's'\npeer_address = 'h{0}:1'\nsql_address = 'h{0}:2'\n"
        "http_address = 'h{0}:3'\ndata_directory = 'd'\n",
        index);
  }
  EXPECT_THAT([&] { parse_text(text); },
              ThrowsMessage<OperationError>(HasSubstr("10 nodes have a positive weight")));
  EXPECT_EQ(parse_text(text + "weight = 0").nodes.size(), 10U);
  EXPECT_THROW(parse_text("a = " + std::string(60'000, '[')), OperationError);
  std::string dotted_key = "a";
  for (int index = 0; index < 30'000; ++index) {
    dotted_key += ".a";
  }
  EXPECT_THROW(parse_text(dotted_key + " = 1"), OperationError);
}

}  // namespace
}  // namespace quorate

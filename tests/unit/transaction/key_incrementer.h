#pragma once

#include <string>
#include <vector>

#include "common/codec.h"
#include "transaction/statement_frame.h"

namespace quorate {

inline int increment_counter(Transaction& transaction, std::string_view key) {
  std::string value = "0";
  const QueryFrame frame(transaction);
  const int count = transaction.get(key, value) ? std::stoi(value) + 1 : 1;
  transaction.put(key, std::to_string(count));
  return count;
}

// The commands of one transaction. Each is encoded as the key that it increments.
class KeyIncrementer final : public CommandEncoder {
 public:
  int run_command(Transaction& transaction, const std::string& key) {
    keys_.resize(transaction.begin_traced_command(), key);
    const int count = increment_counter(transaction, key);
    transaction.end_traced_command(/*is_replayable=*/true);
    return count;
  }

  std::optional<std::string> encode_commands(const CommandList& commands) override {
    std::vector<std::string> keys;
    for (const CommandId command : commands) {
      keys.push_back(keys_.at(command - 1));
    }
    return encode(keys);
  }

 private:
  std::vector<std::string> keys_;
};

}  // namespace quorate

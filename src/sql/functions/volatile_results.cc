#include "sql/functions/volatile_results.h"

#include <xxhash.h>

#include "common/codec.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

std::string encode_call_digest(const FunctionCall& call, Oid role_oid) {
  const std::string& name = call.function.definition->name;
  return encode(extend_digest(XXH3_64bits(name.data(), name.size()) ^ role_oid, call.arguments));
}

}  // namespace

Value VolatileCallRecorder::call_function(const FunctionCall& call) {
  Value result = call.function.definition->scalar_function(call);
  if (calls_.size() <= max_size_) {
    const std::size_t offset = calls_.size();
    calls_.append(encode_call_digest(call, get_role_()));
    append_stored_value(calls_, result);
    if (observe_call) {
      observe_call(std::string_view(calls_).substr(offset));
    }
  }
  return result;
}

Value VolatileCallPlayer::call_function(const FunctionCall& call) {
  const std::string digest = encode_call_digest(call, get_role_());
  if (!remaining_calls_.starts_with(digest)) {
    throw_sql_error(SqlState::serialization_failure, "the first execution did not call {}() here",
                    call.function.definition->name);
  }
  if (check_call) {
    check_call();
  }
  remaining_calls_.remove_prefix(digest.size());
  return read_stored_value(remaining_calls_);
}

std::uint64_t extend_digest(std::uint64_t digest, std::span<const Value> values) {
  std::string bytes;
  for (const Value& value : values) {
    append_stored_value(bytes, value);
  }
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest);
}

}  // namespace quorate::sql

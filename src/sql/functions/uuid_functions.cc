// gen_random_uuid(), and the functions of PostgreSQL's extension uuid-ossp.

#include <algorithm>

#include <boost/uuid/name_generator.hpp>
#include <boost/uuid/name_generator_md5.hpp>
#include <boost/uuid/nil_generator.hpp>
#include <openssl/rand.h>

#include "sql/functions/builtins.h"

namespace quorate::sql {
namespace {

namespace uuids = boost::uuids;

Value make_uuid_value(const uuids::uuid& uuid) {
  return Value::from_string({reinterpret_cast<const char*>(uuid.data), sizeof(uuid.data)});
}

// Sets the version and variant fields of RFC 4122.
uuids::uuid generate_random_fields(std::uint8_t version) {
  uuids::uuid uuid{};
  if (RAND_bytes(uuid.data, sizeof(uuid.data)) != 1) {
    throw_sql_error(SqlState::internal_error, "could not generate random values");
  }
  uuid.data[6] = (uuid.data[6] & 0x0F) | (version << 4U);
  uuid.data[8] = (uuid.data[8] & 0x3F) | 0x80;
  return uuid;
}

Value generate_random_uuid(const FunctionCall&) {
  return make_uuid_value(generate_random_fields(4));
}

// The node field is a random multicast address.
Value generate_time_uuid(const FunctionCall&) {
  // From 1582-10-15 to 1970-01-01, in units of 100 ns.
  constexpr std::uint64_t epoch_offset = 122'192'928'000'000'000;
  const std::uint64_t time =
      epoch_offset +
      10 * static_cast<std::uint64_t>(SystemClock().get_wall_time().time_since_epoch().count());
  const std::uint64_t fields = time << 32U | (time >> 32U & 0xFFFFU) << 16U | 0x1000U | time >> 48U;
  uuids::uuid uuid = generate_random_fields(1);
  for (unsigned index = 0; index < sizeof(fields); ++index) {
    uuid.data[index] = static_cast<std::uint8_t>(fields >> (56 - 8 * index));
  }
  uuid.data[10] |= 1U;
  return make_uuid_value(uuid);
}

template <typename Generator>
Value generate_name_uuid(const FunctionCall& call) {
  uuids::uuid namespace_uuid{};
  std::ranges::copy(call.get_string(0), namespace_uuid.begin());
  const std::string_view name = call.get_string(1);
  return make_uuid_value(Generator(namespace_uuid)(name.data(), name.size()));
}

template <uuids::uuid (*get_uuid)()>
Value get_constant_uuid(const FunctionCall&) {
  return make_uuid_value(get_uuid());
}

}  // namespace

void register_uuid_functions(FunctionRegistry& registry) {
  using namespace types;
  registry.add_function("gen_random_uuid", {}, uuid, generate_random_uuid, volatile_options);
  registry.add_function("uuid_generate_v4", {}, uuid, generate_random_uuid, volatile_options);
  registry.add_function("uuid_generate_v1", {}, uuid, generate_time_uuid, volatile_options);
  registry.add_function("uuid_generate_v1mc", {}, uuid, generate_time_uuid, volatile_options);
  registry.add_function("uuid_generate_v3", {uuid, text}, uuid,
                        generate_name_uuid<uuids::name_generator_md5>);
  registry.add_function("uuid_generate_v5", {uuid, text}, uuid,
                        generate_name_uuid<uuids::name_generator_sha1>);
  registry.add_function("uuid_nil", {}, uuid, get_constant_uuid<uuids::nil_uuid>);
  registry.add_function("uuid_ns_dns", {}, uuid, get_constant_uuid<uuids::ns::dns>);
  registry.add_function("uuid_ns_url", {}, uuid, get_constant_uuid<uuids::ns::url>);
  registry.add_function("uuid_ns_oid", {}, uuid, get_constant_uuid<uuids::ns::oid>);
  registry.add_function("uuid_ns_x500", {}, uuid, get_constant_uuid<uuids::ns::x500dn>);
}

}  // namespace quorate::sql

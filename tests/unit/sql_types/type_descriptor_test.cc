#include <gtest/gtest.h>

#include "common/codec.h"
#include "sql/types/key_encoding.h"
#include "sql/types/sql_error.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr Oid user_oid = first_user_oid + 10;

TEST(TypeDescriptorTest, OidAloneDefinesNoUserType) {
  for (const Oid oid : {user_oid, user_oid + 1, enum_descriptor_oid, enum_array_descriptor_oid}) {
    EXPECT_FALSE(is_enum_type({oid}) || is_array_type({oid})) << oid;
    EXPECT_EQ(format_type({oid}), "???");
    EXPECT_THROW(std::ignore = parse_text_value("a", {oid}, {}), SqlError);
  }
}

TEST(TypeDescriptorTest, EnumKeepsTheEncodingOfEarlierReleases) {
  const std::string encoded = encode(user_oid + 1, std::int32_t{-1});
  const auto array_type = decode<Type>(encoded);
  ASSERT_TRUE(is_array_type(array_type));
  EXPECT_TRUE(is_enum_type(get_element_type(array_type)));
  EXPECT_EQ(get_element_type(array_type).oid, user_oid);
  EXPECT_EQ(encode(array_type), encoded);
}

TEST(TypeDescriptorTest, UserTypeBehavesByAnyDescriptor) {
  const Type short_text{user_oid, 2 + typmod_offset, types::varchar.oid};
  const auto array_type = decode<Type>(encode(get_array_type(short_text)));
  EXPECT_EQ(array_type.oid, user_oid + 1);
  EXPECT_FALSE(is_enum_type(short_text));
  EXPECT_TRUE(is_collatable_type(array_type) && is_key_decodable(short_text));

  std::string bytes;
  append_binary_value(bytes, parse_text_value("{ab,NULL}", array_type, {}), array_type, {});
  EXPECT_EQ(format_value(parse_binary_value(bytes, array_type, {}), array_type, {}), "{ab,NULL}");
  EXPECT_THROW(std::ignore = parse_text_value("{abc}", array_type, {}), SqlError);

  Oid earlier_oid = 0;
  const std::string encoded = encode(short_text);
  EXPECT_THROW(Decoder{std::string_view(encoded)}(earlier_oid), DecodeError);
}

}  // namespace
}  // namespace quorate::sql

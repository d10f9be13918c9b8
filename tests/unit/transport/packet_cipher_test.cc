#include "transport/packet_cipher.h"

#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "transport/link_keys.h"

namespace quorate {
namespace {

constexpr std::string_view plaintext = "parcel 42 arrived";
constexpr PacketKey key{.id = 7, .secret = {1, 2, 3}, .initialization_vector = {4, 5, 6}};

std::string encrypt_plaintext(PacketEncryptor& encryptor) {
  std::string datagram(plaintext.size() + cipher_overhead_byte_count, '\0');
  plaintext.copy(&datagram[cipher_header_byte_count], plaintext.size());
  encryptor.encrypt(datagram);
  return datagram;
}

bool is_accepted(PacketDecryptor& decryptor, std::string datagram) {
  return decryptor.decrypt(datagram) == plaintext;
}

TEST(PacketCipherTest, HidesThePlaintextAndNeverRepeatsACiphertext) {
  PacketEncryptor encryptor(key);
  const std::string first = encrypt_plaintext(encryptor);
  const std::string second = encrypt_plaintext(encryptor);
  EXPECT_EQ(first.find("parcel"), std::string::npos);
  EXPECT_NE(first.substr(cipher_header_byte_count, plaintext.size()),
            second.substr(cipher_header_byte_count, plaintext.size()));
}

TEST(LinkKeysTest, UseOfARenewedKeyEndsTheOlderOnes) {
  LinkKeys link;
  std::vector<PacketEncryptor> encryptors;
  for (const int agreement_second : {0, 600, 605}) {
    const PacketKey agreed_key{.id = static_cast<std::uint32_t>(agreement_second)};
    link.add_receive_key({.key = agreed_key},
                         MonotonicTime(std::chrono::seconds(agreement_second)));
    encryptors.emplace_back(agreed_key);
  }
  const auto is_key_valid = [&](std::size_t index) {
    std::string datagram = encrypt_plaintext(encryptors[index]);
    return link.decrypt_datagram(datagram) == plaintext;
  };
  EXPECT_TRUE(is_key_valid(0));
  EXPECT_TRUE(is_key_valid(2));
  EXPECT_TRUE(is_key_valid(1));
  EXPECT_FALSE(is_key_valid(0));
}

TEST(PacketCipherTest, RejectsEveryBitFlipAndTruncation) {
  PacketEncryptor encryptor(key);
  PacketDecryptor decryptor(key);
  const std::string datagram = encrypt_plaintext(encryptor);
  for (std::size_t bit_index = 0; bit_index < 8 * datagram.size(); ++bit_index) {
    std::string damaged = datagram;
    damaged[bit_index / 8] = static_cast<char>(damaged[bit_index / 8] ^ (1U << (bit_index % 8)));
    EXPECT_FALSE(decryptor.decrypt(damaged)) << bit_index;
    std::string truncated = datagram.substr(0, bit_index / 8);
    EXPECT_FALSE(decryptor.decrypt(truncated)) << bit_index;
  }
  EXPECT_TRUE(is_accepted(decryptor, datagram));
}

TEST(PacketCipherTest, RejectsAnotherSecret) {
  PacketKey other_key = key;
  other_key.secret.back() = 1;
  PacketEncryptor encryptor(other_key);
  PacketDecryptor decryptor(key);
  std::string datagram = encrypt_plaintext(encryptor);
  EXPECT_FALSE(decryptor.decrypt(datagram));
}

TEST(PacketCipherTest, AcceptsReorderingWithinTheWindowButNoReplay) {
  constexpr std::size_t window_size = PacketDecryptor::replay_window_packet_count;
  PacketEncryptor encryptor(key);
  PacketDecryptor decryptor(key);
  std::vector<std::string> datagrams(window_size + 10);
  for (std::string& datagram : datagrams) {
    datagram = encrypt_plaintext(encryptor);
  }
  for (const std::size_t index :
       {std::size_t{5}, std::size_t{2}, window_size + 9, window_size + 5, std::size_t{10}}) {
    EXPECT_TRUE(is_accepted(decryptor, datagrams[index])) << index;
    EXPECT_FALSE(is_accepted(decryptor, datagrams[index])) << index;
  }
  EXPECT_FALSE(is_accepted(decryptor, datagrams[9]));
  EXPECT_FALSE(is_accepted(decryptor, datagrams[2]));
}

}  // namespace
}  // namespace quorate

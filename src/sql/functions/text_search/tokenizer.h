#pragma once

// Splits a document into the tokens that PostgreSQL's parser "default" finds.

#include <optional>
#include <string_view>

#include "sql/types/collation_id.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {

// The values are those of ts_token_type().
enum class TokenType : std::uint8_t {
  ascii_word = 1,
  word,
  alphanumeric_word,
  email,
  url,
  host,
  scientific_number,
  version,
  alphanumeric_part,
  word_part,
  ascii_part,
  blank,
  tag,
  protocol,
  alphanumeric_compound,
  ascii_compound,
  compound,
  url_path,
  file_path,
  decimal_number,
  signed_integer,
  unsigned_integer,
  entity,
};

struct DocumentToken {
  TokenType type = TokenType::blank;
  std::string_view text;

  // Whether the following tokens repeat its text in parts.
  [[nodiscard]] bool has_parts() const {
    return type == TokenType::url ||
           (type >= TokenType::alphanumeric_compound && type <= TokenType::compound);
  }
};

class DocumentTokenizer {
 public:
  // Without Unicode rules, every character outside ASCII is a letter.
  DocumentTokenizer(std::string_view text, CollationId character_rules)
      : text_(text), is_unicode_(character_rules.has_unicode_rules()) {}

  [[nodiscard]] std::optional<DocumentToken> read_token();

 private:
  // A token that starts at a known offset. Its `end` is zero if there is none.
  struct Match {
    TokenType type = TokenType::blank;
    std::size_t end = 0;

    explicit operator bool() const { return end != 0; }
  };

  // Zero past the end.
  [[nodiscard]] char get_byte(std::size_t offset) const {
    return offset < text_.size() ? text_[offset] : '\0';
  }
  [[nodiscard]] bool is_letter_at(std::size_t offset) const;
  [[nodiscard]] bool is_mark_at(std::size_t offset) const;
  // Each returns the offset after what it accepts.
  std::size_t skip_bytes(std::size_t offset, auto predicate);
  std::size_t skip_name(std::size_t offset);
  std::size_t skip_exponent(std::size_t offset);

  Match match_token(std::size_t start);
  Match match_part(std::size_t start);
  Match match_blank(std::size_t start);
  Match match_alphanumerics(std::size_t start);
  Match match_word(std::size_t start);
  Match match_compound(Match first_word);
  Match match_number(std::size_t start);
  Match match_host(std::size_t start, int email_depth);
  Match match_email(std::size_t at_offset, int email_depth);
  Match match_path(std::size_t offset);
  Match match_entity(std::size_t start);
  Match match_tag(std::size_t start);
  Match match_attributes(std::size_t start, std::size_t offset);
  void track_hidden_element(std::string_view tag_start);

  std::string_view text_;
  bool is_unicode_;
  std::size_t offset_ = 0;
  // The next token may be a part of a compound.
  bool is_in_compound_ = false;
  // The parts of the last URL.
  std::size_t host_end_ = 0;
  std::size_t url_end_ = 0;
  // Within <script> or <style>.
  bool is_hidden_ = false;
  StepCounter steps_;
};

}  // namespace quorate::sql

#include "sql/functions/text_search/tokenizer.h"

#include "sql/types/collation.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using enum TokenType;

// In a chain a@b@c..., the last two names are the address.
constexpr int max_email_depth = 100;

bool is_one_of(char byte, std::string_view bytes) {
  return bytes.find(byte) != std::string_view::npos;
}

bool is_alphanumeric(char byte) {
  return is_letter(byte) || is_digit(byte);
}

bool starts_file_name(char byte) {
  return is_alphanumeric(byte) || byte == '_';
}

bool is_url_byte(char byte) {
  return byte > ' ' && byte < '\x7F' && !is_one_of(byte, "\"<>\\^`{|}");
}

// For the types of words: digits prevail over other letters, and those over ASCII's.
TokenType combine_word_types(TokenType first, TokenType second) {
  return std::max(first, second);
}

}  // namespace

std::size_t DocumentTokenizer::skip_bytes(std::size_t offset, auto predicate) {
  for (; offset < text_.size() && predicate(text_[offset]); ++offset) {
    steps_.count_step();
  }
  return offset;
}

std::optional<DocumentToken> DocumentTokenizer::read_token() {
  if (offset_ == text_.size()) {
    return std::nullopt;
  }
  steps_.count_step();
  Match match = offset_ < host_end_  ? Match{host, host_end_}
                : offset_ < url_end_ ? Match{url_path, url_end_}
                : is_in_compound_    ? match_part(offset_)
                                     : Match();
  if (!match) {
    match = match_token(offset_);
    is_in_compound_ = DocumentToken{match.type}.has_parts();
    if (match.type == host && get_byte(match.end) == '/' && is_url_byte(get_byte(match.end + 1))) {
      host_end_ = match.end;
      url_end_ = skip_bytes(match.end, is_url_byte);
      match = {url, url_end_};
    }
  }
  const DocumentToken token{match.type, text_.substr(offset_, match.end - offset_)};
  offset_ = token.has_parts() ? offset_ : match.end;
  return token;
}

bool DocumentTokenizer::is_letter_at(std::size_t offset) const {
  const char byte = get_byte(offset);
  return static_cast<unsigned char>(byte) < 0x80
             ? is_letter(byte)
             : !is_unicode_ || is_unicode_letter(decode_code_point(text_.substr(offset)));
}

bool DocumentTokenizer::is_mark_at(std::size_t offset) const {
  return static_cast<unsigned char>(get_byte(offset)) >= 0x80 &&
         is_unicode_mark(decode_code_point(text_.substr(offset)));
}

std::size_t DocumentTokenizer::skip_name(std::size_t offset) {
  while (is_letter_at(offset) || is_one_of(get_byte(offset), "0123456789:_.-")) {
    steps_.count_step();
    offset += get_character_size(text_[offset]);
  }
  return offset;
}

std::size_t DocumentTokenizer::skip_exponent(std::size_t offset) {
  const std::size_t digits = offset + (is_one_of(get_byte(offset + 1), "+-") ? 2 : 1);
  return is_one_of(get_byte(offset), "eE") && is_digit(get_byte(digits))
             ? skip_bytes(digits, is_digit)
             : offset;
}

DocumentTokenizer::Match DocumentTokenizer::match_token(std::size_t start) {
  const char first = text_[start];
  Match match;
  if (first == '<') {
    match = match_tag(start);
  } else if (is_hidden_) {
    return match_blank(start);
  } else if (is_digit(first) || is_letter_at(start)) {
    return match_word(start);
  } else if ((first == '-' || first == '+') && is_digit(get_byte(start + 1))) {
    match = match_number(start + 1);
    // A version has no sign.
    return match.type == version
               ? Match{blank, start + 1}
               : Match{match.type == unsigned_integer ? signed_integer : match.type, match.end};
  } else if (first == '&') {
    match = match_entity(start);
  } else if (first == '/' || first == '~' ||
             (first == '.' && is_one_of(get_byte(start + 1), "./"))) {
    match = match_path(start);
  }
  return match ? match : match_blank(start);
}

DocumentTokenizer::Match DocumentTokenizer::match_part(std::size_t start) {
  if (text_[start] == '-') {
    const bool has_part =
        is_digit(get_byte(start + 1)) || is_letter_at(start + 1) || is_mark_at(start + 1);
    return {blank, has_part ? start + 1 : 0};
  }
  const Match run =
      is_digit(text_[start]) || is_letter_at(start) ? match_alphanumerics(start) : Match();
  return {run.type == ascii_word ? ascii_part
          : run.type == word     ? word_part
                                 : alphanumeric_part,
          run.type == unsigned_integer ? 0 : run.end};
}

DocumentTokenizer::Match DocumentTokenizer::match_blank(std::size_t start) {
  std::size_t end = start;
  do {
    steps_.count_step();
    end += get_character_size(text_[end]);
  } while (end < text_.size() && text_[end] != '<' &&
           (is_hidden_ ||
            !(is_letter_at(end) || is_digit(text_[end]) || is_one_of(text_[end], "-+&/"))));
  return {blank, end};
}

DocumentTokenizer::Match DocumentTokenizer::match_alphanumerics(std::size_t start) {
  const std::size_t digits_end = skip_bytes(start, is_digit);
  Match run{digits_end > start ? alphanumeric_word : ascii_word, digits_end};
  while (true) {
    run.end = skip_bytes(run.end, is_letter);
    const bool has_digit = is_digit(get_byte(run.end));
    if (!has_digit && !is_letter_at(run.end) && !is_mark_at(run.end)) {
      return {run.end == digits_end ? unsigned_integer : run.type, run.end};
    }
    steps_.count_step();
    run = {combine_word_types(run.type, has_digit ? alphanumeric_word : word),
           run.end + get_character_size(text_[run.end])};
  }
}

DocumentTokenizer::Match DocumentTokenizer::match_word(std::size_t start) {
  const Match run = match_alphanumerics(start);
  const char next = get_byte(run.end);
  if (next == ' ' && !is_digit(text_[start])) {
    return run;
  }
  if (const Match address = match_host(start, 0)) {
    return address;
  }
  if (is_digit(text_[start])) {
    if (const Match number = match_number(start); number.type != unsigned_integer) {
      return number;
    }
  }
  Match longer;
  if (run.type == ascii_word && text_.substr(run.end).starts_with("://")) {
    longer = {protocol, run.end + 3};
  } else if (run.type == alphanumeric_word && next == '@') {
    longer = match_email(run.end, 0);
  } else if (run.type != word && (next == '/' || (next == '.' && run.type != unsigned_integer &&
                                                  starts_file_name(get_byte(run.end + 1))))) {
    longer = match_path(run.end);
  } else if (run.type != unsigned_integer) {
    longer = match_compound(run);
  }
  return longer ? longer : run;
}

DocumentTokenizer::Match DocumentTokenizer::match_compound(Match first_word) {
  Match whole = first_word;
  while (get_byte(whole.end) == '-' &&
         (is_digit(get_byte(whole.end + 1)) || is_letter_at(whole.end + 1))) {
    const Match part = match_alphanumerics(whole.end + 1);
    if (part.type == unsigned_integer) {
      break;
    }
    whole = {combine_word_types(whole.type, part.type), part.end};
  }
  return {whole.type == ascii_word ? ascii_compound
          : whole.type == word     ? compound
                                   : alphanumeric_compound,
          whole.end > first_word.end ? whole.end : 0};
}

DocumentTokenizer::Match DocumentTokenizer::match_number(std::size_t start) {
  Match number{unsigned_integer, skip_bytes(start, is_digit)};
  while (get_byte(number.end) == '.' && is_digit(get_byte(number.end + 1))) {
    number = {number.type == unsigned_integer ? decimal_number : version,
              skip_bytes(number.end + 1, is_digit)};
  }
  const std::size_t end = skip_exponent(number.end);
  return number.type != version && end > number.end ? Match{scientific_number, end} : number;
}

// The longest host name, whose last label has two or more letters only, or an email address.
DocumentTokenizer::Match DocumentTokenizer::match_host(std::size_t start, int email_depth) {
  if (const std::size_t end = skip_bytes(start, is_digit);
      end > start && skip_exponent(end) > end) {
    return {};
  }
  Match result;
  for (std::size_t label = start; is_alphanumeric(get_byte(label));) {
    const std::size_t letters_end = skip_bytes(label, is_letter);
    const std::size_t end = skip_bytes(letters_end, is_alphanumeric);
    const char next = get_byte(end);
    if (label > start && text_[label - 1] == '.' && end == letters_end && end - label >= 2) {
      const bool has_port = next == ':' && is_digit(get_byte(end + 1));
      result = {host, has_port ? skip_bytes(end + 1, is_digit) : end};
    }
    if (!is_one_of(next, ".-_")) {
      const Match address = next == '@' ? match_email(end, email_depth) : Match();
      return address ? address : result;
    }
    label = end + 1;
  }
  return result;
}

DocumentTokenizer::Match DocumentTokenizer::match_email(std::size_t at_offset, int email_depth) {
  const Match domain =
      email_depth < max_email_depth ? match_host(at_offset + 1, email_depth + 1) : Match();
  return {email, domain.type == host ? domain.end : 0};
}

// `offset` is at a separator. The path ends with its last name, or with "..".
DocumentTokenizer::Match DocumentTokenizer::match_path(std::size_t offset) {
  Match path{file_path};
  while (true) {
    steps_.count_step();
    const char separator = get_byte(offset);
    const char next = get_byte(offset + 1);
    if (starts_file_name(next)) {
      offset = path.end =
          skip_bytes(offset + 1, [](char byte) { return starts_file_name(byte) || byte == '-'; });
      if (get_byte(offset) != '/' &&
          (get_byte(offset) != '.' || !starts_file_name(get_byte(offset + 1)))) {
        return path;
      }
    } else if (separator == '.' && next == '.') {
      offset += 2;
      const char following = get_byte(offset);
      path.end =
          following == '\0' || following == '/' || is_whitespace(following) ? offset : path.end;
      if (following != '/') {
        return path;
      }
    } else if (separator == '/' ? next == '.' || next == '~' : next == '/') {
      ++offset;
    } else {
      return path;
    }
  }
}

DocumentTokenizer::Match DocumentTokenizer::match_entity(std::size_t start) {
  std::size_t body = start + 1;
  std::size_t end = body;
  if (get_byte(body) == '#') {
    const bool is_hexadecimal = is_one_of(get_byte(body + 1), "xX");
    body += is_hexadecimal ? 2 : 1;
    end = skip_bytes(body, [&](char byte) {
      return is_digit(byte) || (is_hexadecimal && is_one_of(byte, "abcdefABCDEF"));
    });
  } else if (is_letter(get_byte(body)) || is_one_of(get_byte(body), ":_")) {
    end = skip_name(body);
  }
  return {entity, end > body && get_byte(end) == ';' ? end + 1 : 0};
}

DocumentTokenizer::Match DocumentTokenizer::match_tag(std::size_t start) {
  const std::string_view rest = text_.substr(start);
  if (rest.starts_with("<!--")) {
    std::size_t end = start + 4;
    for (; end < text_.size() && !text_.substr(end).starts_with("-->"); ++end) {
      steps_.count_step();
    }
    return {tag, end < text_.size() ? end + 3 : 0};
  }
  if (rest.starts_with("<!D") || rest.starts_with("<!d") || rest.starts_with("<?x")) {
    return match_attributes(start, start + 3);
  }
  const bool is_closing = rest.starts_with("</");
  const std::size_t name = start + (is_closing ? 2 : 1);
  if (!is_letter(get_byte(name)) && (is_closing || !is_one_of(get_byte(name), ":_"))) {
    return {};
  }
  const std::size_t end = skip_name(name);
  if (text_.substr(end).starts_with("/>")) {
    return {tag, end + 2};
  }
  return get_byte(end) == '>' || is_whitespace(get_byte(end)) ? match_attributes(start, end)
                                                              : Match();
}

DocumentTokenizer::Match DocumentTokenizer::match_attributes(std::size_t start,
                                                             std::size_t offset) {
  track_hidden_element(text_.substr(start, offset - start));
  for (char quote = '\0'; offset < text_.size(); ++offset) {
    steps_.count_step();
    const char byte = text_[offset];
    if (quote != '\0') {
      offset += byte == '\\' ? 1 : 0;
      quote = byte == quote ? '\0' : quote;
    } else if (byte == '\'' || byte == '"') {
      quote = byte;
    } else if (!is_alphanumeric(byte) && !is_whitespace(byte) && !is_one_of(byte, "=-_#/:.&?%~")) {
      return {tag, byte == '>' ? offset + 1 : 0};
    }
  }
  return {};
}

void DocumentTokenizer::track_hidden_element(std::string_view tag_start) {
  const std::string name = convert_to_lower_case(tag_start.substr(0, 9));
  is_hidden_ = name == "<script" || name == "<style" ||
               (is_hidden_ && name != "</script" && name != "</style");
}

}  // namespace quorate::sql

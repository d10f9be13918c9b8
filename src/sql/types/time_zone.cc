#include "sql/types/time_zone.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <filesystem>
#include <map>

#include <fast_float/fast_float.h>
#include <fmt/format.h>

#include "sql/types/datetime.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"
#include "sql/types/zone_rules.h"

namespace quorate::sql {
namespace {

constexpr std::int64_t epoch_unix_seconds = -unix_epoch_date * 86'400;
constexpr int max_offset_hours = 167;

constexpr ZoneAbbreviation abbreviations[] = {
    {"z", 0},       {"zulu", 0},    {"ut", 0},     {"utc", 0},    {"uct", 0},    {"gmt", 0},
    {"wet", 0},     {"bst", 60},    {"cet", 60},   {"met", 60},   {"wat", 60},   {"cest", 120},
    {"mest", 120},  {"eet", 120},   {"sast", 120}, {"ist", 120},  {"eest", 180}, {"eat", 180},
    {"pkt", 300},   {"hkt", 480},   {"awst", 480}, {"jst", 540},  {"kst", 540},  {"acst", 570},
    {"aest", 600},  {"acdt", 630},  {"aedt", 660}, {"nzst", 720}, {"nzdt", 780}, {"ndt", -150},
    {"brt", -180},  {"adt", -180},  {"nst", -210}, {"ast", -240}, {"edt", -240}, {"est", -300},
    {"cdt", -300},  {"cst", -360},  {"mdt", -360}, {"mst", -420}, {"pdt", -420}, {"pst", -480},
    {"akdt", -480}, {"akst", -540}, {"hst", -600}};

// The other abbreviations that PostgreSQL knows. The offsets of many have changed over time.
constexpr std::string_view unsupported_abbreviations =
    " acsst act acwst aesst aft almst almt amst amt anast anat arst art awsst azost azot azst "
    "azt bdst bdt bnt bort bot bra brst btt cadt cast cct cetdst chadt chast chut ckt clst "
    "clt cot cxt davt ddut easst east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt "
    "gamt gest get gft gilt gyt ict idt iot irkst irkt irt jayt kdt kgst kgt kost krast krat "
    "lhdt lhst ligt lint lkt magst magt mart mawt mesz metdst mez mht mmt mpt msd msk must "
    "mut mvt myt nft novst novt npt nut nzt omsst omst pet petst pett pgt pht pkst pmdt pmst "
    "pont pwt pyst pyt ret sadt sct sgt taht tft tjt tkt tmt tot trut tvt ulast ulat uyst uyt "
    "uzst uzt vet vlast vlat volt vut wadt wakt wast wdt wetdst wft wgst wgt xjt yakst yakt "
    "yapt yekst yekt ";

// Maps lower-case zone names to their spelling in the tz database. A client's text becomes a path
// only through this index.
const std::map<std::string, std::string>& get_zone_names() {
  static const auto zone_names = [] {
    const std::filesystem::path directory = "/usr/share/zoneinfo";
    std::map<std::string, std::string> names;
    std::error_code error;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
      const std::string name = entry.path().lexically_relative(directory).string();
      if (name[0] >= 'A' && name[0] <= 'Z' && entry.is_regular_file(error)) {
        names.emplace(convert_to_lower_case(name), name);
      }
    }
    return names;
  }();
  return zone_names;
}

absl::Time convert_to_absolute_time(std::int64_t timestamp) {
  return absl::FromUnixSeconds(divide_floor(timestamp, microseconds_per_second) +
                               epoch_unix_seconds);
}

// The name may be empty. Returns false for an unclosed "<".
bool consume_posix_name(std::string_view& input) {
  if (consume_character(input, '<')) {
    consume_while(input, [](char character) { return character != '>'; });
    return consume_character(input, '>');
  }
  input.remove_prefix(std::min(input.find_first_of("0123456789+-,"), input.size()));
  return true;
}

// Returns the seconds east of Greenwich.
std::optional<std::int32_t> consume_posix_offset(std::string_view& input) {
  const bool is_east = consume_sign(input);
  std::int32_t offset_seconds = 0;
  for (const auto& [unit_seconds, max_count] :
       {std::pair(3600, max_offset_hours), std::pair(60, 59), std::pair(1, 60)}) {
    const std::string_view digits = consume_while(input, is_digit);
    int count = 0;
    if (std::from_chars(digits.data(), digits.data() + digits.size(), count).ec != std::errc() ||
        count > max_count) {
      return std::nullopt;
    }
    offset_seconds += count * unit_seconds;
    if (unit_seconds == 1 || !consume_character(input, ':')) {
      break;
    }
  }
  return is_east ? offset_seconds : -offset_seconds;
}

}  // namespace

std::optional<TimeZone> TimeZone::find_in_database(std::string_view name) {
  const std::string lower_case_name = convert_to_lower_case(name);
  TimeZone zone;
  if (lower_case_name == "utc") {
    return zone;
  }
  const auto entry = get_zone_names().find(lower_case_name);
  zone.rules_ = entry != get_zone_names().end() ? find_host_zone_rules(entry->second) : nullptr;
  if (zone.rules_ == nullptr) {
    return std::nullopt;
  }
  zone.name_ = entry->second;
  return zone;
}

std::optional<TimeZone> TimeZone::parse_posix_offset(std::string_view name) {
  std::string_view input = name;
  const bool has_name = consume_posix_name(input);
  const std::optional<std::int32_t> offset_seconds = consume_posix_offset(input);
  if (!has_name || !offset_seconds) {
    return std::nullopt;
  }
  if (const std::size_t size = input.size(); size > 0) {
    const auto is_at_rule = [&] { return input.empty() || input.starts_with(','); };
    if (consume_posix_name(input) && input.size() < size &&
        (is_at_rule() || (consume_posix_offset(input) && is_at_rule()))) {
      throw_unsupported(fmt::format("the POSIX time zone with daylight saving \"{}\"", name));
    }
    return std::nullopt;
  }
  TimeZone zone;
  zone.fixed_offset_seconds_ = *offset_seconds;
  zone.name_ = name;
  std::ranges::transform(zone.name_, zone.name_.begin(), [](char character) {
    return character >= 'a' && character <= 'z' ? static_cast<char>(character - 'a' + 'A')
                                                : character;
  });
  return zone;
}

std::optional<TimeZone> TimeZone::find_by_setting(std::string_view setting) {
  const std::string_view number = setting.substr(setting.starts_with('+') ? 1 : 0);
  const char* const end = number.data() + number.size();
  double hours = 0;
  if (const auto result = fast_float::from_chars(number.data(), end, hours);
      result.ec == std::errc() && result.ptr == end && std::abs(hours) <= max_offset_hours) {
    return from_offset(static_cast<std::int32_t>(hours * 3600));
  }
  std::optional<TimeZone> zone = find_in_database(setting);
  return zone ? zone : parse_posix_offset(setting);
}

std::optional<TimeZone> TimeZone::find_by_name(std::string_view name) {
  const auto* abbreviation =
      std::ranges::find(abbreviations, convert_to_lower_case(name), &ZoneAbbreviation::name);
  if (abbreviation != std::end(abbreviations)) {
    return from_offset(abbreviation->offset_minutes * 60);
  }
  if (std::ranges::all_of(name, is_letter) &&
      unsupported_abbreviations.find(" " + convert_to_lower_case(name) + " ") !=
          std::string_view::npos) {
    throw_unsupported(fmt::format("time zone abbreviation \"{}\"", name));
  }
  std::optional<TimeZone> zone = find_in_database(name);
  return zone ? zone : parse_posix_offset(name);
}

std::span<const ZoneAbbreviation> list_zone_abbreviations() {
  return abbreviations;
}

bool is_daylight_saving_abbreviation(std::string_view name) {
  return name == "bst" || name == "cest" || name == "eest" || name == "mest" ||
         (name.ends_with("dt") && std::ranges::find(abbreviations, name, &ZoneAbbreviation::name) !=
                                      std::end(abbreviations));
}

TimeZone TimeZone::from_offset(std::int32_t offset_seconds) {
  std::string offset;
  append_zone_offset(offset, offset_seconds, false);
  TimeZone zone;
  zone.fixed_offset_seconds_ = offset_seconds;
  zone.name_ = fmt::format("<{}>{}{}", offset, offset_seconds < 0 ? '+' : '-', offset.substr(1));
  return zone;
}

bool TimeZone::has_fixed_offset() const {
  absl::TimeZone::CivilTransition transition;
  return rules_ == nullptr || !rules_->zone.NextTransition(absl::InfinitePast(), &transition);
}

std::int32_t TimeZone::get_offset_at_utc(std::int64_t utc_timestamp) const {
  return rules_ != nullptr ? rules_->zone.At(convert_to_absolute_time(utc_timestamp)).offset
                           : fixed_offset_seconds_;
}

std::int32_t TimeZone::get_offset_at_local(std::int64_t local_timestamp) const {
  if (rules_ == nullptr) {
    return fixed_offset_seconds_;
  }
  const absl::Time local_as_utc = convert_to_absolute_time(local_timestamp);
  const auto mapping = rules_->zone.At(absl::ToCivilSecond(local_as_utc, absl::UTCTimeZone()));
  const absl::Time time =
      mapping.kind == absl::TimeZone::TimeInfo::REPEATED ? mapping.post : mapping.pre;
  return static_cast<std::int32_t>(absl::ToInt64Seconds(local_as_utc - time));
}

std::vector<TimeZone> TimeZone::list_named_zones() {
  std::vector<TimeZone> zones;
  for (const auto& [lower_case_name, name] : get_zone_names()) {
    if (std::optional<TimeZone> zone = find_in_database(name)) {
      zones.push_back(std::move(*zone));
    }
  }
  return zones;
}

bool TimeZone::is_daylight_saving_time(std::int64_t utc_timestamp) const {
  return rules_ != nullptr && rules_->zone.At(convert_to_absolute_time(utc_timestamp)).is_dst;
}

std::string TimeZone::get_abbreviation(std::int64_t utc_timestamp) const {
  if (rules_ != nullptr) {
    return rules_->zone.At(convert_to_absolute_time(utc_timestamp)).zone_abbr;
  }
  std::string_view name = name_;
  return std::string(consume_character(name, '<') ? name.substr(0, name.find('>'))
                                                  : consume_while(name, is_letter));
}

}  // namespace quorate::sql

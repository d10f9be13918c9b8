#include "sql/session/response_sender.h"

#include <utility>

#include "sql/session/error_mapping.h"
#include "sql/types/text.h"

namespace quorate::sql {

void ResponseSender::send_notice(const SqlError& notice) {
  const std::string error_class = get_error_class(notice);
  const bool is_warning = error_class == "01" || error_class == "25";
  const Settings& settings = environment_.get_settings();
  if (is_warning ? settings.sends_warnings : settings.sends_notices) {
    channel_.send_notice(is_warning ? "WARNING" : "NOTICE", notice);
  }
}

void ResponseSender::send_command_complete(std::string_view tag) {
  monitor_.record_completion(tag);
  completion_begin_ = channel_.get_output_position();
  channel_.send_command_complete(tag);
  completion_end_ = channel_.get_output_position();
}

void ResponseSender::retract_command_complete() {
  if (completion_begin_ >= channel_.get_flushed_position() &&
      completion_end_ == channel_.get_output_position()) {
    channel_.retract_output(*completion_begin_);
  }
}

void ResponseSender::send_parameter_statuses() {
  static const auto reported_names = [] {
    std::vector<std::pair<std::string, std::string_view>> names;
    for (const SettingDefinition& definition : get_setting_definitions()) {
      if (definition.is_reported) {
        names.emplace_back(convert_to_lower_case(definition.name), definition.name);
      }
    }
    return names;
  }();
  const std::shared_ptr<const Settings> previous =
      std::exchange(reported_settings_, environment_.share_settings());
  for (const auto& [name, display_name] : reported_names) {
    const std::string_view value = *find_setting_value(*reported_settings_, name);
    if (previous && find_setting_value(*previous, name) == value) {
      continue;
    }
    channel_.send_parameter_status(display_name, value);
    if (name == "application_name") {
      SessionRecord& record = monitor_.get_record();
      const std::lock_guard lock(record.mutex);
      record.activity.application_name = value;
    }
  }
}

}  // namespace quorate::sql

#include "bench/transaction.h"

#include "common/assert.h"

namespace quorate::bench {
namespace {

constexpr std::size_t block_scan_step_count = 6;

}  // namespace

Request build_request(const Transaction& transaction) {
  const std::int64_t parcel_id = transaction.parcel_id;
  const std::int64_t timestamp = transaction.timestamp.time_since_epoch().count();
  const Call select_parcel{Statement::select_parcel, {parcel_id}};
  const Call select_events{Statement::select_events, {parcel_id}};
  const Call insert_event{Statement::insert_event,
                          {parcel_id, transaction.device_id, transaction.serial_number,
                           transaction.depot_id, transaction.status, timestamp}};
  const Call update_parcel{Statement::update_parcel,
                           {parcel_id, transaction.status, transaction.depot_id}};
  switch (transaction.type) {
    case TransactionType::scan:
    case TransactionType::resend:
      return {insert_event, update_parcel};
    case TransactionType::block_scan: {
      const std::array<Call, block_scan_step_count> steps = {
          Call{Statement::begin_at_default_level},
          insert_event,
          update_parcel,
          Call{Statement::load_trailer, {transaction.trailer_id}},
          Call{Statement::increment_depot, {transaction.depot_id}},
          Call{Statement::commit}};
      return {steps.at(transaction.step_index)};
    }
    case TransactionType::reroute:
    case TransactionType::locked_reroute: {
      const bool is_locked = transaction.type == TransactionType::locked_reroute;
      if (transaction.calls_function) {
        return {Call{Statement::call_reroute,
                     {transaction.serial_number, parcel_id, transaction.route_id, timestamp}}};
      }
      switch (transaction.step_index) {
        case 0:
          return {Call{is_locked ? Statement::begin_read_committed : Statement::begin}};
        case 1:
          return {is_locked ? Call{Statement::lock_parcel, {parcel_id}} : select_parcel,
                  select_events};
        case 2:
          // The client computes the count, so that the final check detects a lost update.
          return {{Statement::update_route,
                   {parcel_id, transaction.route_id, transaction.parcel.reroute_count + 1}},
                  {Statement::insert_reroute,
                   {transaction.serial_number, parcel_id, transaction.parcel.route_id,
                    transaction.route_id, timestamp}}};
        default:
          return {Call{Statement::commit}};
      }
    }
    case TransactionType::depot_counter:
      return {Call{Statement::increment_depot, {transaction.depot_id}}};
    case TransactionType::tracking:
      return {select_parcel, select_events};
    case TransactionType::linearizable_tracking:
      return {Call{Statement::begin}, Call{Statement::require_linearizable_reads}, select_parcel,
              select_events, Call{Statement::commit}};
    case TransactionType::retention:
      return {Call{Statement::delete_events, {parcel_id, transaction.end_parcel_id, timestamp}}};
    case TransactionType::backlog:
      return {Call{Statement::upload_backlog,
                   {transaction.device_id},
                   &transaction.backlog->array_parameters}};
    case TransactionType::report:
      return {transaction.step_index == 0
                  ? Call{Statement::default_to_read_committed}
                  : Call{Statement::insert_report,
                         {transaction.serial_number, transaction.end_parcel_id - 1}}};
  }
  QUORATE_UNREACHABLE("transaction type {}", static_cast<int>(transaction.type));
}

bool is_final_step(const Transaction& transaction) {
  switch (transaction.type) {
    case TransactionType::block_scan:
      return transaction.step_index == block_scan_step_count - 1;
    case TransactionType::reroute:
    case TransactionType::locked_reroute:
      return transaction.calls_function || transaction.step_index == 3;
    case TransactionType::report:
      return transaction.step_index == 1;
    default:
      return true;
  }
}

}  // namespace quorate::bench

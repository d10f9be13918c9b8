#include "sql/table/table_parts.h"

#include "sql/catalog/standalone_context.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {

KeyInterval get_index_keys(const Index& index) {
  const std::string prefix = make_storage_prefix(index.storage_id);
  return {prefix, prefix + value_key_marker};
}

OperationDescription describe_operation(const StatementContext& context, std::string_view command,
                                        std::string_view phase, const Relation& table,
                                        KeyRange keys, FieldSet fields) {
  const TransactionClient* client = context.transaction->get_client();
  return {
      .command = command,
      .phase = phase,
      .process_id = client != nullptr ? client->get_process_id() : 0,
      .role_oid = context.role_oid,
      .table_oid = table.oid,
      .total_size = estimate_stored_size(context.transaction->fork_reader(nullptr), keys, fields)};
}

std::size_t count_usable_threads(const StatementContext& context) {
  return context.transaction->is_replay()
             ? 0
             : std::min<std::size_t>(context.max_worker_count, get_background_thread_count());
}

RangeSplitter make_range_splitter(StatementContext& context, KeyRange keys, ScanDirection direction,
                                  FieldSet fields) {
  constexpr std::uint32_t steps_per_estimate = 16;
  const auto reader = std::make_shared<Transaction>(context.transaction->fork_reader(nullptr));
  const auto estimate_size = [&context, reader,
                              external_fields =
                                  list_external_fields(*reader, keys, fields)](KeyRange range) {
    context.check_interrupts(steps_per_estimate);
    return estimate_stored_size(*reader, range, external_fields);
  };
  return {keys, estimate_size, direction};
}

void process_table_parts(
    StatementContext& context, const ParallelWork& work,
    absl::FunctionRef<PartCompletion(StatementContext&, const RangeSplitter::Part&)> process) {
  SchemaService& service = SchemaSession::from_context(context).get_service();
  Transaction& transaction = *context.transaction;
  const Transaction reader = transaction.fork_reader(nullptr);
  const std::shared_ptr<const Catalog> catalog = context.catalog->make_shared_copy();
  const EvaluationContext evaluation = *context.evaluation;
  const WorkerOrigin origin(context);
  const auto process_part = [&](const RangeSplitter::Part& part,
                                WorkerClient* client) -> PartCompletion {
    if (client == nullptr) {
      return process(context, part);
    }
    if (transaction.has_written_in(part.get_range())) {
      throw WorkerRefusalError();
    }
    Transaction worker_reader = reader.fork_reader(client);
    StandaloneContext worker(service, [client] { client->check_cancellation(); }, origin);
    worker.context.transaction = &worker_reader;
    worker.context.catalog = catalog.get();
    worker.evaluation.transaction_time = evaluation.transaction_time;
    worker.evaluation.statement_time = evaluation.statement_time;
    const EvaluationScope scope(worker.evaluation);
    PartCompletion completion = process(worker.context, part);
    return [&transaction, reads = worker_reader.take_reads(), complete = std::move(completion)] {
      transaction.add_reads(reads, ReadIntent::certified);
      if (complete) {
        complete();
      }
    };
  };
  process_parts(work, process_part, evaluation.check_interrupts);
}

}  // namespace quorate::sql

#pragma once

// The alternatives of ChangeEncoder::create().

#include "sql/feed/change_encoder.h"

namespace quorate::sql {

[[nodiscard]] std::unique_ptr<ChangeEncoder> make_pgoutput_encoder(Oid database_oid,
                                                                   const OptionList& options,
                                                                   const Catalog& catalog,
                                                                   ChangeEncoder::Output output);
[[nodiscard]] std::unique_ptr<ChangeEncoder> make_test_decoding_encoder(
    Oid database_oid, const OptionList& options, ChangeEncoder::Output output);

}  // namespace quorate::sql

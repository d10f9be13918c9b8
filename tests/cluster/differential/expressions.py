"""Compares scalar expressions, built bottom-up.

An operand is always an expression on which both servers already agreed, so each statement has one
new operation, one possible error, and is its own minimal reproduction. Function and operator
signatures come from PostgreSQL's catalog, not from Quorate's.
"""

import re
from collections import defaultdict
from collections.abc import Callable
from random import Random

from literals import (
    JSON_KEYS,
    TIME_ZONES,
    TYPES,
    corrupt_bytes,
    corrupt_text,
    make_input_text,
    quote_text,
    spell_type,
)
from oracle import FIRST_USER_OID, Oracle, Statement


def split_words(text: str) -> list[str]:
    return text.split()


# Functions whose cost or validity depends on an argument's content are in TEMPLATES instead.
FUNCTION_NAMES = [
    "abs",
    "cbrt",
    "ceil",
    "ceiling",
    "degrees",
    "div",
    "exp",
    "floor",
    "gcd",
    "lcm",
    "ln",
    "log",
    "log10",
    "min_scale",
    "mod",
    "power",
    "radians",
    "round",
    "scale",
    "sign",
    "sqrt",
    "trim_scale",
    "trunc",
    "width_bucket",
    "sin",
    "cos",
    "tan",
    "cot",
    "asin",
    "acos",
    "atan",
    "atan2",
    "sinh",
    "cosh",
    "tanh",
    "asinh",
    "acosh",
    "atanh",
    "ascii",
    "bit_length",
    "btrim",
    "char_length",
    "chr",
    "initcap",
    "left",
    "length",
    "lower",
    "ltrim",
    "md5",
    "octet_length",
    "overlay",
    "position",
    "quote_ident",
    "quote_literal",
    "quote_nullable",
    "replace",
    "reverse",
    "right",
    "rtrim",
    "split_part",
    "starts_with",
    "strpos",
    "substr",
    "to_hex",
    "translate",
    "upper",
    "string_to_array",
    "sha224",
    "sha256",
    "sha384",
    "sha512",
    "get_byte",
    "get_bit",
    "set_byte",
    "set_bit",
    "age",
    "isfinite",
    "justify_days",
    "justify_hours",
    "justify_interval",
    "make_date",
    "make_time",
    "make_timestamp",
    "date_bin",
    "array_append",
    "array_cat",
    "array_dims",
    "array_length",
    "array_lower",
    "array_upper",
    "array_ndims",
    "array_position",
    "array_positions",
    "array_prepend",
    "array_remove",
    "array_replace",
    "array_to_string",
    "cardinality",
    "trim_array",
    "unnest",
    "generate_subscripts",
    "json_array_length",
    "jsonb_array_length",
    "json_typeof",
    "jsonb_typeof",
    "json_strip_nulls",
    "jsonb_strip_nulls",
    "jsonb_pretty",
    "to_json",
    "to_jsonb",
    "array_to_json",
    "json_object",
    "jsonb_object",
    "json_array_elements",
    "jsonb_array_elements",
    "json_array_elements_text",
    "jsonb_array_elements_text",
    "json_object_keys",
    "jsonb_object_keys",
    "json_each",
    "jsonb_each",
    "json_each_text",
    "jsonb_each_text",
    "enum_first",
    "enum_last",
    "enum_range",
    "string_to_table",
]
OPERATOR_NAMES = [
    "+",
    "-",
    "*",
    "/",
    "%",
    "^",
    "=",
    "<>",
    "<",
    "<=",
    ">",
    ">=",
    "||",
    "&",
    "|",
    "#",
    "<<",
    ">>",
    "@",
    "|/",
    "||/",
    "@>",
    "<@",
    "&&",
    "->",
    "->>",
    "?",
    "?|",
    "?&",
    "^@",
]
# {type} is an operand of that type, {any} of any type, and {same} of one type per statement.
TEMPLATES = """
    repeat({text}, {small})
    lpad({text}, {small}, {text})
    rpad({text}, {small})
    substring({text} from {int4} for {small})
    trim(both {text} from {text})
    concat({any}, {any})
    concat_ws({text}, {any}, {any})
    format({message_format}, {any}, {any})
    encode({bytea}, {encoding})
    decode(encode({bytea}, 'base64'), {encoding})
    {text} LIKE {like}
    {bpchar} NOT ILIKE {like}
    {varchar} LIKE {like} ESCAPE 'b'
    {text} SIMILAR TO {similar}
    {text} ~ {regex}
    {text} !~* {regex}
    substring({text} from {regex})
    regexp_match({text}, {regex})
    regexp_matches({text}, {regex}, {flags})
    regexp_replace({text}, {regex}, '<\\1\\&>', {flags})
    regexp_split_to_array({text}, {regex})
    regexp_count({text}, {regex}, {small})
    regexp_instr({text}, {regex}, {small}, {small})
    regexp_substr({text}, {regex}, {small})
    factorial({small})
    round({numeric}, {small})
    extract({unit} from {datetime})
    date_part({unit}, {datetime})
    date_trunc({unit}, {datetime})
    date_trunc({unit}, {timestamptz}, {zone})
    {timestamp} AT TIME ZONE {zone}
    {timestamptz} AT TIME ZONE {zone}
    ({timestamp}, {timestamp}) OVERLAPS ({timestamp}, {interval})
    make_interval({small}, {small}, {small}, {small}, {small}, {small}, {small} / 7.0)
    make_interval(days => {small}, secs => {small})
    make_timestamptz(2024, {small}, {small}, {small}, {small}, {small}, {zone})
    to_timestamp({float8})
    to_char({timestamp}, {datetime_format})
    to_char({timestamptz}, {datetime_format})
    to_char({interval}, 'YYYY-MM-DD HH24:MI:SS.MS')
    to_timestamp(to_char({timestamp}, {input_format}), {input_format})
    to_date(to_char({date}, {input_format}), {input_format})
    to_char({number}, {number_format})
    pg_size_pretty({int8})
    {json} -> {key}
    {jsonb} ->> {key}
    {json} #>> {path}
    {jsonb} #> {path}
    {jsonb} #- {path}
    {jsonb} - {key}
    {jsonb} ? {key}
    jsonb_extract_path_text({jsonb}, {key}, {key})
    jsonb_set({jsonb}, {path}, {jsonb}, {bool})
    jsonb_insert({jsonb}, {path}, {jsonb}, {bool})
    json_build_object({text}, {any}, 'k', {any})
    jsonb_build_object({key}, {any}, {key}, {any})
    json_build_array({any}, {any})
    jsonb_build_array({any}, {any})
    row_to_json(ROW({any}, {any}))
    ROW({any}, {any})::text
    ROW({same}, 1) < ROW({same}, 2)
    generate_series({small}, {small}, {small})
    generate_series({small} / 3.0, {small})
    ({_int4})[{small}]
    ({_text})[{small}:{small}]
    {int4} = ANY({_int4})
    {text} <> ALL({_text})
    ARRAY[{scalar}, {scalar}]
    ARRAY[{number}, {number}]
    coalesce({any}, {any})
    coalesce({number}, {number})
    greatest({same}, {same}, {same})
    least({datetime}, {datetime})
    nullif({same}, {same})
    nullif({number}, {number})
    CASE WHEN {bool} THEN {any} ELSE {any} END
    CASE {same} WHEN {same} THEN {string} ELSE {string} END
    {same} IS DISTINCT FROM {same}
    {same} BETWEEN {same} AND {same}
    {number} IN ({number}, {number})
    {string} NOT IN ({string}, {string})
    {bool} AND NOT {bool} OR {bool}
    num_nulls({any}, {any})
    pg_typeof({any})::text
""".strip().splitlines()
TYPE_GROUPS = {
    "any": TYPES,
    "scalar": tuple(type_name for type_name in TYPES if not type_name.startswith("_")),
    "number": ("int2", "int4", "int8", "numeric", "float4", "float8"),
    "string": ("text", "varchar", "bpchar", "name"),
    "datetime": ("date", "time", "timestamp", "timestamptz", "interval"),
}
UNITS = [
    "microseconds",
    "milliseconds",
    "second",
    "minute",
    "hour",
    "day",
    "week",
    "month",
    "quarter",
    "year",
    "decade",
    "century",
    "millennium",
    "epoch",
    "dow",
    "isodow",
    "doy",
    "isoyear",
    "julian",
    "timezone",
    "timezone_hour",
    "timezone_minute",
    "fortnight",
]
DATETIME_FIELDS = [
    "YYYY",
    "YYY",
    "YY",
    "Y,YYY",
    "IYYY",
    "IW",
    "ID",
    "IDDD",
    "MM",
    "FMMM",
    "Mon",
    "MONTH",
    "FMMonth",
    "month",
    "DD",
    "DDth",
    "DDD",
    "D",
    "Day",
    "DY",
    "FMDay",
    "HH",
    "HH24",
    "FMHH12",
    "MI",
    "SS",
    "SSSS",
    "MS",
    "US",
    "FF3",
    "AM",
    "p.m.",
    "BC",
    "Q",
    "W",
    "WW",
    "CC",
    "J",
    "RM",
    "TZ",
    "TZH",
    "TZM",
    "OF",
    '"at"',
]
INPUT_FORMATS = ("YYYY-MM-DD HH24:MI:SS.US", "DD Mon YYYY HH12:MI AM", "YYYYMMDD", "MM/DD/YY")
REGEX_ATOMS = ("a", "b", "c", ".", "[a-c]", "[^a ]", "\\d", "\\s", "\\w", "[[:upper:]]", "é", ",")


def make_regex(random: Random) -> str:
    def make_piece() -> str:
        piece = random.choice(REGEX_ATOMS) + random.choice(["", "", "*", "+", "?", "{1,2}"])
        return f"({piece})" if random.random() < 0.3 else piece

    branch = "".join(make_piece() for _ in range(random.randint(1, 3)))
    return random.choice([branch] * 4 + [f"^{branch}", f"{branch}$", f"{branch}|ab", f"({branch}"])


def join_choices(random: Random, choices: list[str], separator: str = "") -> str:
    return separator.join(random.choices(choices, k=random.randint(1, 4)))


TEXT_GENERATORS: dict[str, Callable[[Random], str]] = {
    "unit": lambda random: random.choice(UNITS),
    "zone": lambda random: random.choice([*TIME_ZONES, "EST", "utc", "+03", "Mars/Olympus"]),
    "encoding": lambda random: random.choice(["hex", "base64", "escape"]),
    "like": lambda random: join_choices(random, ["%", "%", "_", "a", "b", "B", "\\%", " ", "é"]),
    "similar": lambda random: join_choices(random, ["%", "_", "a", "(a|b)", "b*", "[a-c]+", "."]),
    "regex": make_regex,
    "flags": lambda random: random.choice(["", "g", "i", "gi", "n"]),
    "key": lambda random: random.choice(JSON_KEYS),
    "path": lambda random: "{" + join_choices(random, ["a", "b", "0", "1", "-1", "9"], ",") + "}",
    "message_format": lambda random: join_choices(
        random, ["%s", "%L", "%I", "%%", "%1$s", "%5s", "%-4s|", "x"]
    ),
    "datetime_format": lambda random: join_choices(random, DATETIME_FIELDS, random.choice(" -:")),
    "number_format": lambda random: (
        random.choice(["", "FM"])
        + random.choice(
            ["999", "0000", "9,999.99", "S990.00", "$999G999D9", "0.999", "99999999.09"]
        )
    ),
}
SIGNATURE_QUERY = """
    SELECT name, is_operator,
           ARRAY(SELECT typname FROM unnest(types) WITH ORDINALITY u(oid, position)
                 JOIN pg_type USING (oid) ORDER BY position)
    FROM (SELECT proname, false, proargtypes::oid[] FROM pg_proc WHERE proname = ANY({functions})
          UNION ALL
          SELECT oprname, true, ARRAY[oprleft, oprright] FROM pg_operator
          WHERE oprname = ANY({operators})) signatures(name, is_operator, types)
    ORDER BY 1, 2, 3
"""
POLYMORPHIC_ELEMENTS = ("anyelement", "anynonarray", "anycompatible")
POLYMORPHIC_ARRAYS = ("anyarray", "anycompatiblearray")
POOL_CAPACITY = 60
MAX_OPERAND_SIZE = 160


class ExpressionChecker:
    """Checks random expressions, and offers those that passed as operands."""

    def __init__(self, oracle: Oracle, random: Random) -> None:
        self._oracle = oracle
        self._random = random
        self._operands: dict[str, list[str]] = defaultdict(list)
        self._signatures: dict[str, list[list[str]]] = defaultdict(list)
        self._type_names: dict[int, str] = {}
        self._load_catalog()
        for type_name in TYPES:
            self._operands[type_name].append(f"NULL::{spell_type(random, type_name)}")
            for _ in range(12):
                self._check_input(type_name)

    def _load_catalog(self) -> None:
        def fetch_rows(sql: str) -> list[list[str]]:
            rows = self._oracle.query_postgres(Statement(sql, "catalog")).rows
            return [[(value or b"").decode() for value in row] for row in rows]

        for oid, name in fetch_rows(
            f"SELECT oid, typname FROM pg_type WHERE oid < {FIRST_USER_OID}"
        ):
            self._type_names[int(oid)] = name
        known_types = {*TYPES, *POLYMORPHIC_ELEMENTS, *POLYMORPHIC_ARRAYS, "anyenum"}
        sql = SIGNATURE_QUERY.format(
            functions=f"ARRAY{FUNCTION_NAMES}", operators=f"ARRAY{OPERATOR_NAMES}"
        )
        for name, _, array_text in fetch_rows(sql):
            parameter_types = array_text.strip("{}").split(",")
            # age() of one argument reads the clock.
            if known_types.issuperset(parameter_types) and (name, len(parameter_types)) != (
                "age",
                1,
            ):
                self._signatures[name].append(parameter_types)

    def choose_operand(self, type_name: str) -> str:
        return self._random.choice(self._operands[type_name])

    def _check_expression(self, expression: str, label: str, type_name: str | None = None) -> None:
        is_folded = "CASE" in expression or "coalesce" in expression
        statement = Statement(f"SELECT {expression}", label, compares_type_modifiers=not is_folded)
        result = self._oracle.compare_statement(statement)
        if result is None or len(result.rows) != 1 or len(expression) > MAX_OPERAND_SIZE:
            return
        type_name = type_name or self._type_names.get(result.columns[0][1])
        value = result.rows[0][0]
        is_set = any(word in label for word in ("unnest", "generate_", "_elements", "_keys"))
        is_set |= label.startswith(("regexp_matches", "string_to_table"))
        # Quorate cannot compare a date beyond the range of timestamp with a timestamp.
        if type_name == "date" and len(value or b"") > len("99999-12-31"):
            return
        if type_name in TYPES and value is not None and len(value) < 100 and not is_set:
            operands = self._operands[type_name]
            operands.append(f"({expression})")
            if len(operands) > POOL_CAPACITY:
                # The first operand is the NULL.
                operands.pop(self._random.randrange(1, len(operands)))

    def _check_input(self, type_name: str) -> None:
        text = make_input_text(self._random, type_name)
        if self._random.random() < 0.15:
            text = corrupt_text(self._random, text)
        expression = f"{quote_text(text)}::{spell_type(self._random, type_name)}"
        self._check_expression(expression, f"input {type_name}", type_name)

    def _check_signature(self) -> None:
        random = self._random
        name = random.choice(OPERATOR_NAMES if random.random() < 0.5 else FUNCTION_NAMES)
        array_type = random.choice([name for name in TYPES if name.startswith("_")])
        substitutes = dict.fromkeys(POLYMORPHIC_ARRAYS, array_type) | {"anyenum": "priority"}
        substitutes |= dict.fromkeys(POLYMORPHIC_ELEMENTS, array_type[1:])
        substitutes["anynonarray"] = random.choice(TYPE_GROUPS["scalar"])
        if name.startswith(("to_json", "quote_")):
            substitutes["anyelement"] = random.choice(TYPES)
        arguments = []
        for parameter_type in random.choice(self._signatures[name]):
            type_name = substitutes.get(parameter_type, parameter_type)
            # Other types exercise overload resolution and implicit casts.
            if random.random() < 0.15:
                groups = [group for group in TYPE_GROUPS.values() if type_name in group]
                type_name = random.choice(random.choice([groups[-1]] * 3 + [TYPES]))
            arguments.append(self.choose_operand(type_name))
        if len(arguments) > 1 and random.random() < 0.08:
            arguments[-1] = random.choice(["NULL", quote_text(make_input_text(random, type_name))])
        # PostgreSQL's float width_bucket() wraps around when the bucket count is near 2^31.
        if name == "width_bucket" and len(arguments) == 4:
            arguments[3] = str(random.choice([-1, 0, 1, 7, 1000, 2**30]))
        has_parameter = len(arguments) > 1 and random.random() < 0.1
        if has_parameter:
            arguments[-1] = "$1"
        # PostgreSQL 15.18 overflows when it negates the least integer; 15.20 does not.
        if name == "right" and self._oracle.postgres_version < 150020:
            arguments[1] = f"greatest({arguments[1]}, -2147483647)"
        if name not in OPERATOR_NAMES:
            expression = f'"{name}"({", ".join(arguments)})'
        else:
            expression = " ".join([*arguments[:-1], name, arguments[-1]])
        if has_parameter:
            self._check_inference(expression, type_name, name)
        else:
            self._check_expression(expression, name)

    def _check_inference(self, expression: str, type_name: str, label: str) -> None:
        parameter = (0, make_input_text(self._random, type_name).encode(), 0)
        statement = Statement(
            f"SELECT {expression}",
            f"inference {label}",
            parameters=(parameter,),
            compares_type_modifiers=False,
        )
        self._oracle.compare_statement(statement)

    def _check_template(self) -> None:
        random = self._random
        template = random.choice(TEMPLATES).strip()
        same_type = random.choice(TYPES)
        input_format = quote_text(random.choice(INPUT_FORMATS))

        def fill_placeholder(match: re.Match[str]) -> str:
            name = match[1]
            if name == "input_format":
                return input_format
            if name == "small":
                return f"({random.randint(-2, 9)})"
            if name in TEXT_GENERATORS:
                return quote_text(TEXT_GENERATORS[name](random))
            type_name = (
                same_type if name == "same" else random.choice(TYPE_GROUPS.get(name, [name]))
            )
            return self.choose_operand(type_name)

        parameter_types = [name for name in re.findall(r"\{(\w+)\}", template) if name in TYPES]
        if parameter_types and random.random() < 0.1:
            parameter_type = random.choice(parameter_types)
            expression = template.replace(f"{{{parameter_type}}}", "$1", 1)
            expression = re.sub(r"\{(\w+)\}", fill_placeholder, expression)
            self._check_inference(expression, parameter_type, template)
        else:
            self._check_expression(re.sub(r"\{(\w+)\}", fill_placeholder, template), template)

    def _check_cast(self) -> None:
        random = self._random
        group = random.choice(list(TYPE_GROUPS.values()))
        source_type, target_type = random.choice(group), random.choice([*group, "text"])
        expression = f"{self.choose_operand(source_type)}::{spell_type(random, target_type)}"
        self._check_expression(expression, f"cast {source_type} {target_type}", target_type)

    def _check_binary_format(self) -> None:
        # A binary enum array holds its element's OID, which differs between the servers.
        type_name = self._random.choice([name for name in TYPES if "priority" not in name])
        sql = f"SELECT {self.choose_operand(type_name)}"
        label = f"binary {type_name}"
        statement = Statement(
            sql,
            label,
            has_binary_result=True,
            may_inherit_null_flag=type_name[0] == "_" and (")[" in sql or "trim_array" in sql),
            compares_type_modifiers=False,
        )
        if result := self._oracle.compare_statement(statement):
            parameter = (result.columns[0][1], result.rows[0][0], 1)
            self._oracle.compare_statement(Statement("SELECT $1", label, parameters=(parameter,)))
            # PostgreSQL reports an unknown version of jsonb as an internal error.
            if (value := parameter[1]) and type_name != "jsonb":
                parameters = ((parameter[0], corrupt_bytes(self._random, value), 1),)
                self._oracle.compare_statement(
                    Statement("SELECT $1", f"damaged {label}", parameters=parameters)
                )

    def check_random_expression(self) -> None:
        kind = self._random.random()
        if kind < 0.25:
            self._check_input(self._random.choice(TYPES))
        elif kind < 0.6:
            self._check_signature()
        elif kind < 0.88:
            self._check_template()
        elif kind < 0.96:
            self._check_cast()
        else:
            self._check_binary_format()

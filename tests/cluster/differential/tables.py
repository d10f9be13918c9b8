"""Compares random schemas, writes and queries. Every result is fully determined by SQL.

Predicates cannot fail, because the order of their evaluation is unspecified. Grouping and
duplicate elimination only output types whose equal values look the same.
"""

from dataclasses import dataclass
from random import Random

from expressions import TYPE_GROUPS, ExpressionChecker
from literals import TYPES, make_input_text, quote_text, spell_type
from oracle import Oracle, Result, Statement

INTEGER_TYPES = ("int2", "int4", "int8")
# Equal values of these types can print differently, such as 1.0 and 1.00.
INEXACT_TYPES = ("numeric", "_numeric", "float4", "float8", "bpchar", "interval", "jsonb")
COLUMN_TYPES = (*TYPES, *INTEGER_TYPES, "int4", "int4", "text", "text", "numeric", "timestamptz")
COMPARISONS = ("=", "=", "<>", "<", "<=", ">", ">=")
DIRECTIONS = ("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")
MAX_ID = 60


class DivergenceError(Exception):
    """The servers may now hold different data, so later statements prove nothing."""


@dataclass
class Column:
    name: str
    type_name: str
    # Valid constants; few enough that predicates and joins find matches.
    values: list[str]
    is_unique: bool = False


@dataclass
class Table:
    name: str
    # The first is `id`, a unique integer.
    columns: list[Column]


class TableChecker:
    def __init__(self, oracle: Oracle, random: Random, expressions: ExpressionChecker) -> None:
        self._oracle = oracle
        self._random = random
        # Chooses the constants, so that a statement's shape can be repeated with others.
        self._value_random = Random(random.random())
        self._is_simple_query = False
        self._expressions = expressions
        self._tables: list[Table] = []
        self._column_types = random.sample(COLUMN_TYPES, 7)
        self._values = {name: self._make_values(name) for name in dict.fromkeys(self._column_types)}
        for table_index in range(3):
            self._create_table(f"t{table_index}")
        for _ in range(60):
            self._check_insert()

    def _write(self, sql: str, label: str) -> bool:
        result = self._query(sql, label)
        if not self._oracle.did_last_statement_agree:
            raise DivergenceError(sql)
        return result is not None

    def _query(self, sql: str, label: str, is_ordered: bool = False) -> Result | None:
        statement = Statement(
            sql, label, is_ordered, has_several_failures=True, is_simple_query=self._is_simple_query
        )
        return self._oracle.compare_statement(statement)

    def _make_values(self, type_name: str) -> list[str]:
        values = []
        while len(values) < 8:
            literal = quote_text(make_input_text(self._random, type_name))
            if self._oracle.compare_statement(Statement(f"SELECT {literal}::{type_name}", "input")):
                values.append(literal)
        return values

    def _make_column(self, name: str) -> tuple[Column, str]:
        type_name = self._random.choice(self._column_types)
        column = Column(name, type_name, self._values[type_name])
        definition = f"{name} {spell_type(self._random, type_name)}"
        if self._random.random() < 0.2 and "(" not in definition:
            definition += f" DEFAULT {self._random.choice(column.values)}"
            definition += self._random.choice(["", " NOT NULL"])
        return column, definition

    def _create_table(self, name: str) -> None:
        random = self._random
        table = Table(name, [Column("id", "int4", [str(id) for id in range(0, MAX_ID, 5)], True)])
        definitions = ["id int4 NOT NULL"]
        for column_index in range(random.randint(3, 6)):
            column, definition = self._make_column(f"c{column_index}")
            table.columns.append(column)
            definitions.append(definition)
        if self._tables and random.random() < 0.5:
            action = random.choice(["CASCADE", "SET NULL", "NO ACTION", "RESTRICT"])
            definitions.append(f"parent int4 REFERENCES t0 (id) ON DELETE {action}")
            table.columns.append(Column("parent", "int4", table.columns[0].values))
        key_column = self._choose_column(table)
        if key_column.name in ("id", "parent") or random.random() < 0.6:
            definitions.append(random.choice(["PRIMARY KEY (id)"] * 3 + ["UNIQUE (id)"]))
        else:
            definitions.append(f"PRIMARY KEY ({key_column.name}, id), UNIQUE (id)")
        if random.random() < 0.2:
            definitions.append(f"CHECK (id % 7 <> 0 OR {self._choose_column(table).name} IS NULL)")
        if not self._write(f"CREATE TABLE {name} ({', '.join(definitions)})", "create table"):
            raise DivergenceError(f"table {name} was not created")
        self._tables.append(table)
        for _ in range(random.randint(0, 3)):
            self._create_index(table)

    def _create_index(self, table: Table) -> None:
        random = self._random
        columns = [self._choose_column(table) for _ in range(random.randint(1, 2))]
        keys = ", ".join(column.name + random.choice(DIRECTIONS) for column in columns)
        if columns[0].type_name == "text" and random.random() < 0.3:
            keys = f"lower({columns[0].name})"
        is_unique = len(columns) > 1 and random.random() < 0.2
        for column in columns:
            column.is_unique |= is_unique
        predicate = random.choice(
            ["", "", "", " WHERE id > 20", f" WHERE {columns[0].name} IS NOT NULL"]
        )
        sql = f"CREATE {'UNIQUE ' * is_unique}INDEX ON {table.name} ({keys}){predicate}"
        self._write(sql, "create index")

    def _choose_column(self, table: Table, excluded_types: tuple[str, ...] = ()) -> Column:
        """Returns a column that can be sorted."""
        excluded_types = (*excluded_types, "json")
        return self._random.choice([c for c in table.columns if c.type_name not in excluded_types])

    def _make_stored_value(self, column: Column) -> str:
        kind = self._random.random()
        if kind < 0.8:
            return self._value_random.choice(column.values)
        if kind < 0.95:
            return self._random.choice(["NULL", "DEFAULT"])
        return self._expressions.choose_operand(self._choose_related_type(column.type_name))

    def _choose_related_type(self, type_name: str) -> str:
        # Mixing floats with exact numbers could overflow, depending on which rows are read.
        families = ((*INTEGER_TYPES, "numeric"), ("float4", "float8"), TYPE_GROUPS["string"])
        for family in (*families, ("date", "timestamp", "timestamptz")):
            if type_name in family:
                return self._random.choice(family)
        return type_name

    def _make_predicate(self, table: Table, depth: int = 0) -> str:
        random = self._random
        kind = random.random() + 0.15 * depth
        if kind < 0.35:
            left, right = (self._make_predicate(table, depth + 1) for _ in range(2))
            return random.choice(
                [f"{left} AND {right}"] * 3 + [f"({left} OR {right})", f"NOT ({left})"]
            )
        column = self._choose_column(table)
        name = f"{table.name}.{column.name}"
        first, second = self._value_random.choices(column.values, k=2)
        comparison = random.choice(COMPARISONS)
        operand = self._expressions.choose_operand(self._choose_related_type(column.type_name))
        choices = [f"{name} {comparison} {first}"] * 3 + [
            f"{first} {comparison} {name}",
            f"{name} {comparison} {operand}",
            f"{name} BETWEEN {first} AND {second}",
            f"{name} {random.choice(['IN', 'IN', 'NOT IN'])} ({first}, {second}, {first})",
            f"{name} IS {random.choice(['', 'NOT '])}NULL",
            f"{name} IS NOT DISTINCT FROM {first}",
        ]
        if column.type_name in TYPE_GROUPS["string"]:
            choices += [f"{name} LIKE '{random.choice(['a%', 'a_%', 'ab', '%b', 'a %', 'é%'])}'"]
            choices += [f"lower({name}) {comparison} {first}"]
        if not column.type_name.startswith("_"):
            array = f"ARRAY[{first}, NULL, {second}]::{column.type_name}[]"
            choices += [f"{name} {comparison} {random.choice(['ANY', 'ALL'])}({array})"]
        return random.choice(choices)

    def _make_join_condition(self, left: Table, right: Table) -> str:
        column = self._choose_column(left)
        related_type = self._choose_related_type(column.type_name)
        matches = [c for c in right.columns if c.type_name in (column.type_name, related_type)]
        if not matches:
            return f"{left.name}.id = {right.name}.id"
        return f"{left.name}.{column.name} = {right.name}.{self._random.choice(matches).name}"

    def _make_ordering(self, table: Table) -> str:
        names = [self._choose_column(table).name for _ in range(self._random.randint(1, 2))]
        return ", ".join(name + self._random.choice(DIRECTIONS) for name in [*names, "id"])

    def _make_aggregate(self, table: Table, ordering: str = " ORDER BY id") -> str:
        column = self._choose_column(table)
        name = column.name
        choices = ["count(*)", f"count({name})", f"jsonb_agg({name}{ordering})"]
        choices += [f"json_agg({name}{ordering})", f"string_agg({name}::text, '|'{ordering})"]
        if ordering:
            choices += [f"count(DISTINCT {name})"]
        if not column.type_name.startswith("_"):
            choices += [f"array_agg({name}{ordering})"]
        if column.type_name not in INEXACT_TYPES:
            choices += [f"min({name})", f"max({name})"]
        if column.type_name in (*TYPE_GROUPS["number"], "interval"):
            functions = ["sum", "avg", "stddev", "var_pop"]
            choices += [f"{function}({name}{ordering})" for function in functions]
        if column.type_name == "bool":
            choices += [f"bool_and({name})", f"bool_or({name})"]
        aggregate = self._random.choice(choices)
        if self._random.random() < 0.15:
            aggregate += f" FILTER (WHERE {self._make_predicate(table, 2)})"
        return aggregate

    def _make_assignment(self, table: Table, allows_unique: bool) -> str:
        columns = [column for column in table.columns[1:] if allows_unique or not column.is_unique]
        if not columns:
            return "id = id + 0"
        column = self._random.choice(columns)
        if column.type_name in TYPE_GROUPS["number"] and self._random.random() < 0.4:
            return f"{column.name} = {table.name}.{column.name} + 1"
        return f"{column.name} = {self._make_stored_value(column)}"

    def _check_insert(self) -> None:
        random = self._random
        table = random.choice(self._tables)
        rows = [
            f"({id}, {', '.join(self._make_stored_value(column) for column in table.columns[1:])})"
            for id in self._value_random.sample(range(MAX_ID), random.choice([1, 1, 1, 3]))
        ]
        name = random.choice(table.columns[1:]).name
        conflict_clauses = ["", "", " ON CONFLICT DO NOTHING"]
        conflict_clauses += [f" ON CONFLICT (id) DO UPDATE SET {name} = excluded.{name}"]
        sql = f"INSERT INTO {table.name} VALUES {', '.join(rows)}{random.choice(conflict_clauses)}"
        self._write(sql + random.choice(["", " RETURNING *"]), "insert")

    def _check_modification(self) -> None:
        random = self._random
        table, other = random.sample(self._tables, 2)
        predicate = self._make_predicate(table)
        single_assignment = self._make_assignment(table, allows_unique=True)
        assignment = self._make_assignment(table, allows_unique=False)
        join = f"{table.name}.id = {other.name}.id AND {self._make_predicate(other)}"
        row_id = self._value_random.randrange(MAX_ID)
        statements = [
            f"UPDATE {table.name} SET {single_assignment} WHERE id = {row_id}",
            f"UPDATE {table.name} SET {assignment} WHERE {predicate}",
            f"DELETE FROM {table.name} WHERE {predicate} AND id % 5 = {random.randrange(5)}",
            f"DELETE FROM {table.name} USING {other.name} WHERE {join} AND {predicate}",
        ]
        if not assignment.startswith("id "):
            statements += [f"UPDATE {table.name} SET {assignment} FROM {other.name} WHERE {join}"]
        sql = random.choice(statements)
        self._write(sql + random.choice(["", f" RETURNING {table.name}.*"]), sql.split()[0].lower())

    def _check_query(self) -> None:
        random = self._random
        table, other = random.sample(self._tables, 2)
        source = f"{table.name} WHERE {self._make_predicate(table)}"
        exact_name = self._choose_column(table, INEXACT_TYPES).name
        ordering = self._make_ordering(table)
        condition = self._make_join_condition(table, other)
        correlated = f"FROM {other.name} WHERE {condition} AND {self._make_predicate(other, 1)}"
        limit = random.choice(["", f" LIMIT {random.randrange(6)}", " LIMIT 4 OFFSET 2"])
        aggregates = f"{self._make_aggregate(table)}, {self._make_aggregate(table)}"
        join_kind = random.choice(["INNER", "LEFT", "RIGHT", "FULL"])
        frame = random.choice(["", " ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"])
        window_function = random.choice(
            ["row_number()", f"lag({exact_name})", "ntile(3)", self._make_aggregate(table, "")]
        )
        set_operator = random.choice(["UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL"])
        column_name = self._choose_column(table).name
        queries = {
            "filter": f"SELECT * FROM {source}",
            "index only": f"SELECT {column_name} FROM {source}",
            "ordered": f"SELECT * FROM {source} ORDER BY {ordering}{limit}",
            "ordered scan": f"SELECT id FROM {table.name} ORDER BY {ordering}{limit}",
            "aggregate": f"SELECT {aggregates} FROM {source}",
            "group": f"SELECT {exact_name}, {aggregates} FROM {source} GROUP BY 1",
            "group keys": f"SELECT count(*), min(id) FROM {table.name} GROUP BY {column_name}",
            "distinct": f"SELECT DISTINCT {exact_name} FROM {source}",
            "distinct on": f"SELECT DISTINCT ON ({column_name}) * FROM {source} "
            f"ORDER BY {column_name}, id",
            "join": f"SELECT * FROM {other.name} {join_kind} JOIN {table.name} ON {condition} "
            f"AND {self._make_predicate(other, 1)} WHERE {self._make_predicate(table, 1)}",
            "exists": f"SELECT id FROM {source} AND {random.choice(['', 'NOT '])}"
            f"EXISTS (SELECT 1 {correlated})",
            "subquery": f"SELECT id, (SELECT max({other.name}.id) {correlated}) FROM {source}",
            "window": f"SELECT id, {window_function} OVER (PARTITION BY {column_name} "
            f"ORDER BY {ordering}{frame}) FROM {source}",
            "rank": f"SELECT id, rank() OVER (ORDER BY {column_name}) FROM {source}",
            "set operation": f"SELECT {exact_name} FROM {source} {set_operator} "
            f"SELECT {exact_name} FROM {table.name} WHERE {self._make_predicate(table)}",
            "row": f"WITH w AS (SELECT * FROM {source}) SELECT w::text, to_jsonb(w) FROM w",
        }
        label = random.choice(list(queries))
        self._query(queries[label], label, is_ordered=label.startswith("ordered"))

    def _check_transaction(self) -> None:
        self._write("BEGIN", "transaction")
        try:
            for _ in range(self._random.randint(1, 4)):
                self._write("SAVEPOINT s", "transaction")
                self._random.choice([self._check_insert, self._check_modification])()
                self._check_query()
                # An error that only one server raised must not abort only that transaction.
                if not self._oracle.did_last_statement_agree or self._random.random() < 0.5:
                    self._write("ROLLBACK TO s", "transaction")
        except DivergenceError:
            self._write("ROLLBACK", "transaction")
            raise
        self._write(self._random.choice(["COMMIT", "COMMIT", "ROLLBACK"]), "transaction")

    def _check_schema_change(self) -> None:
        table = self._random.choice(self._tables)
        if self._random.random() < 0.5:
            self._create_index(table)
            return
        column, definition = self._make_column(f"c{len(table.columns)}")
        if self._write(f"ALTER TABLE {table.name} ADD COLUMN {definition}", "add column"):
            table.columns.append(column)

    def _check_repeated_shape(self) -> None:
        """Sends simple queries that differ only in constants, and so share a plan in Quorate."""
        check = self._random.choice(
            [self._check_query, self._check_insert, self._check_modification]
        )
        state = self._random.getstate()
        self._is_simple_query = True
        for _ in range(3):
            self._random.setstate(state)
            check()
        self._is_simple_query = False

    def check_random_statement(self) -> None:
        checks = [self._check_query, self._check_insert, self._check_modification]
        checks += [self._check_transaction, self._check_schema_change, self._check_repeated_shape]
        self._random.choices(checks, weights=[65, 20, 11, 3, 1, 10])[0]()

    def check_contents(self) -> None:
        for table in self._tables:
            self._query(f"SELECT * FROM {table.name}", "contents")

"""Random statements that exercise the planner: indexes, joins, subqueries, grouping and windows.

All values are small integers or NULL, no expression can fail, and every LIMIT follows a total
order, so each statement has exactly one correct result.
"""

import itertools
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

COLUMNS = ("a", "b", "c")
TABLE_COUNT = 4
COMPARISONS = ("=", "=", "=", "<", "<=", ">", ">=", "<>")


@dataclass(frozen=True)
class Scope:
    """What an expression may refer to. Every relation has the columns in COLUMNS."""

    relations: tuple[str, ...]
    columns: tuple[str, ...] = ()
    outer_columns: tuple[str, ...] = ()
    remaining_depth: int = 3

    def enter_subquery(self, is_correlated: bool = True) -> "Scope":
        outer_columns = self.outer_columns + (self.columns if is_correlated else ())
        return Scope(self.relations, (), outer_columns, self.remaining_depth - 1)


class QueryGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.tables = tuple(f"t{index}" for index in range(TABLE_COUNT))
        self._name_numbers = itertools.count()

    def generate_schema(self) -> list[str]:
        statements = []
        for table in self.tables:
            key = self.random.choice([(), ("a",), ("a",), ("a", "b"), ("b", "a")])
            constraint = f", PRIMARY KEY ({', '.join(key)})" if key else ""
            statements.append(f"CREATE TABLE {table} (a int, b int, c bigint{constraint})")
            for _ in range(self.random.randrange(3)):
                terms = self.random.sample([*COLUMNS, "(b + c)"], self.random.randint(1, 2))
                keys = ", ".join(term + self._generate_direction() for term in terms)
                predicate = self.random.choice(["", "", "", " WHERE b > 2", " WHERE c IS NOT NULL"])
                statements.append(f"CREATE INDEX ON {table} ({keys}){predicate}")
            for _ in range(self.random.choice([0, 4, 10, 16])):
                values = ", ".join(self._generate_literal(column not in key) for column in COLUMNS)
                statements.append(f"INSERT INTO {table} VALUES ({values}) ON CONFLICT DO NOTHING")
        return statements

    def generate_query(self) -> tuple[str, bool]:
        """Returns a SELECT, and whether its row order is defined."""
        query = self._generate_query(Scope(self.tables, remaining_depth=self.random.randint(0, 3)))
        if self._draw(0.3):
            return f"SELECT * FROM ({query}) q {self._generate_total_order()}", True
        return query, False

    def generate_write(self) -> str:
        table = self.random.choice(self.tables)
        scope = Scope(self.tables, tuple(f"w.{column}" for column in COLUMNS), remaining_depth=2)
        source, source_columns = self._generate_from_item(scope.enter_subquery(False))
        joined_scope = replace(scope, columns=scope.columns + source_columns)
        condition, joined_condition = map(self._generate_condition, (scope, joined_scope))
        assignment = f"c = {self._generate_value(scope)}"
        return self.random.choice(
            [
                f"UPDATE {table} w SET {assignment} WHERE {condition} RETURNING w.*",
                f"UPDATE {table} w SET {assignment} FROM {source} WHERE {joined_condition} "
                "RETURNING w.*",
                f"DELETE FROM {table} w WHERE {condition} RETURNING w.*",
                f"DELETE FROM {table} w USING {source} WHERE {joined_condition} RETURNING w.*",
            ]
        )

    def _draw(self, probability: float) -> bool:
        return self.random.random() < probability

    def _choose(self, *alternatives: tuple[int, Callable[[], str]]) -> str:
        weights, generators = zip(*alternatives, strict=True)
        result: str = self.random.choices(generators, weights)[0]()
        return result

    def _generate_name(self) -> str:
        return f"r{next(self._name_numbers)}"

    def _generate_literal(self, allows_null: bool = True) -> str:
        return "NULL::int" if allows_null and self._draw(0.12) else str(self.random.randrange(7))

    def _generate_direction(self) -> str:
        return self.random.choice(["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])

    def _generate_total_order(self, terms: Sequence[str] = ("1", "2", "3")) -> str:
        direction = self._generate_direction()
        return "ORDER BY " + ", ".join(
            term + (direction if self._draw(0.7) else self._generate_direction())
            for term in self.random.sample(list(terms), len(terms))
        )

    def _generate_column(self, scope: Scope) -> str:
        use_outer = scope.outer_columns and (not scope.columns or self._draw(0.2))
        columns = scope.outer_columns if use_outer else scope.columns
        return self.random.choice(columns) if columns else self._generate_literal()

    def _generate_value(self, scope: Scope) -> str:
        def column() -> str:
            return self._generate_column(scope)

        def subquery() -> str:
            query = self._generate_query(scope.enter_subquery())
            return f"(SELECT {self.random.choice(['min', 'max', 'count'])}(a) FROM ({query}) s)"

        return self._choose(
            (14, column),
            (1, self._generate_literal),
            (1, lambda: f"({column()} + {column()})"),
            (1, lambda: f"coalesce({column()}, {self._generate_literal()})"),
            (1, lambda: f"CASE {column()} % 2 WHEN 0 THEN {column()} ELSE 1 END"),
            (int(scope.remaining_depth > 0), subquery),
        )

    def _generate_operand(self, scope: Scope) -> str:
        if scope.outer_columns and self._draw(0.5):
            return self.random.choice(scope.outer_columns)
        return self._generate_literal() if self._draw(0.6) else self._generate_value(scope)

    def _generate_condition(self, scope: Scope) -> str:
        def value() -> str:
            return self._generate_value(scope)

        def operand() -> str:
            return self._generate_operand(scope)

        def condition() -> str:
            return self._generate_condition(scope)

        def subquery() -> str:
            return self._generate_query(scope.enter_subquery())

        def negation() -> str:
            return "NOT " if self._draw(0.3) else ""

        comparison = self.random.choice(COMPARISONS)
        quantifier = self.random.choice(["ANY", "ALL"])
        subquery_weight = 2 if scope.remaining_depth > 0 else 0
        return self._choose(
            (12, lambda: f"{value()} {comparison} {operand()}"),
            (2, lambda: f"{value()} IS {negation()}NULL"),
            (2, lambda: f"{value()} {negation()}IN ({operand()}, {operand()}, {operand()})"),
            (1, lambda: f"({value()}, {value()}) {comparison} ({operand()}, {operand()})"),
            (1, lambda: f"({value()}, {value()}) IN ((1, 2), (3, 3), ({operand()}, 0))"),
            (1, lambda: f"{value()} IS {negation()}DISTINCT FROM {operand()}"),
            (4, lambda: f"{condition()} AND {condition()}"),
            (3, lambda: f"{negation()}({condition()} OR {condition()})"),
            (subquery_weight, lambda: f"{negation()}EXISTS ({subquery()})"),
            (subquery_weight, lambda: f"{value()} {negation()}IN (SELECT b FROM ({subquery()}) s)"),
            (subquery_weight // 2, lambda: f"({value()}, {value()}, {value()}) IN ({subquery()})"),
            (
                subquery_weight // 2,
                lambda: f"{value()} {comparison} {quantifier} (SELECT a FROM ({subquery()}) s)",
            ),
        )

    def _generate_from_item(self, scope: Scope) -> tuple[str, tuple[str, ...]]:
        """`scope.columns` are those that a LATERAL item may read."""
        alias = self._generate_name()
        columns = tuple(f"{alias}.{column}" for column in COLUMNS)
        if scope.remaining_depth <= 0 or self._draw(0.7):
            return f"{self.random.choice(scope.relations)} {alias}", columns
        is_lateral = bool(scope.columns) and self._draw(0.5)
        query = self._generate_query(scope.enter_subquery(is_lateral))
        return f"{'LATERAL ' if is_lateral else ''}({query}) {alias}", columns

    def _generate_join(self, scope: Scope, table_count: int) -> tuple[str, tuple[str, ...]]:
        if table_count == 1:
            return self._generate_from_item(scope)
        left_count = self.random.randint(1, table_count - 1)
        kind = self.random.choice(["", "", "", "LEFT", "LEFT", "RIGHT", "FULL"])
        left, left_columns = self._generate_join(scope, left_count)
        lateral_columns = scope.columns + (left_columns if kind in ("", "LEFT") else ())
        right, right_columns = self._generate_join(
            replace(scope, columns=lateral_columns), table_count - left_count
        )
        columns = left_columns + right_columns
        conditions = []
        if kind == "FULL" or self._draw(0.85):
            conditions.append(" = ".join(map(self.random.choice, (left_columns, right_columns))))
        if not conditions or self._draw(0.3):
            conditions.append(self._generate_condition(replace(scope, columns=columns)))
        return f"({left} {kind} JOIN {right} ON {' AND '.join(conditions)})", columns

    def _generate_aggregate(self, scope: Scope) -> str:
        column = self.random.choice(scope.columns)
        call = self.random.choice(
            ["count(*)", *(f"{name}({column})" for name in ("min", "max", "count", "sum"))]
        )
        return call + (f" FILTER (WHERE {column} > 2)" if self._draw(0.1) else "")

    def _generate_window(self, scope: Scope) -> str:
        partition, order = (self.random.choice(scope.columns) for _ in range(2))
        keys = f"PARTITION BY {partition} " * self._draw(0.6)
        keys += f"ORDER BY {order}{self._generate_direction()}"
        if self._draw(0.3):
            return f"{self.random.choice(['rank', 'dense_rank'])}() OVER ({keys})"
        bounds = ["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW", "1 FOLLOWING"]
        start = self.random.randrange(len(bounds))
        end = self.random.choice([*bounds[max(start, 1) :], "UNBOUNDED FOLLOWING"])
        frame = f"{self.random.choice(['RANGE', 'GROUPS'])} BETWEEN {bounds[start]} AND {end}"
        exclusion = self.random.choice(["NO OTHERS", "NO OTHERS", "CURRENT ROW", "GROUP", "TIES"])
        return f"{self._generate_aggregate(scope)} OVER ({keys} {frame} EXCLUDE {exclusion})"

    def _generate_select(self, scope: Scope) -> str:
        source, columns = self._generate_join(scope, self.random.choice([1, 1, 1, 2, 2, 3]))
        scope = replace(scope, columns=columns)
        tail = f" WHERE {self._generate_condition(scope)}" if self._draw(0.7) else ""
        is_rollup = self._draw(0.06)
        if is_rollup:
            # PostgreSQL 15 assumes that the input's equalities still hold for the NULL keys of a
            # ROLLUP, and gives wrong results. OFFSET 0 hides them from its planner.
            alias = self._generate_name()
            inputs = ", ".join(self._generate_value(scope) for _ in COLUMNS)
            source = f"(SELECT {inputs} FROM {source}{tail} OFFSET 0) {alias}({', '.join(COLUMNS)})"
            columns, tail = tuple(f"{alias}.{column}" for column in COLUMNS), ""
            scope = replace(scope, columns=columns)
        outputs = [self._generate_value(scope) for _ in COLUMNS]
        if is_rollup or self._draw(0.2):
            keys = tuple(self.random.sample(columns, self.random.randrange(3)))
            outputs = [
                self._generate_value(replace(scope, columns=keys))
                if index < len(keys)
                else self._generate_aggregate(scope)
                for index in range(len(COLUMNS))
            ]
            if keys:
                tail += f" GROUP BY {'ROLLUP' * is_rollup}({', '.join(keys)})"
            if self._draw(0.3):
                tail += f" HAVING {self._generate_condition(replace(scope, columns=keys))}"
        elif self._draw(0.1):
            outputs[self.random.randrange(len(outputs))] = self._generate_window(scope)
        prefix = "DISTINCT " if self._draw(0.1) else ""
        if self._draw(0.05):
            prefix = "DISTINCT ON (1) "
            tail += f" ORDER BY 1, 3{self._generate_direction()}, 2"
        elif self._draw(0.25):
            tail += f" {self._generate_total_order()} LIMIT {self.random.randrange(5)}"
            tail += " OFFSET 1" * self._draw(0.2)
        targets = ", ".join(
            f"{output} AS {name}" for output, name in zip(outputs, COLUMNS, strict=True)
        )
        return f"SELECT {prefix}{targets} FROM {source}{tail}"

    def _generate_query(self, scope: Scope) -> str:
        nested_scope = scope.enter_subquery()

        def set_operation() -> str:
            operation = self.random.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"])
            left, right = (self._generate_query(nested_scope) for _ in range(2))
            return f"({left}) {operation} {self.random.choice(['', 'ALL'])} ({right})"

        def with_query(is_recursive: bool) -> str:
            name = self._generate_name()
            body = self._generate_query(nested_scope)
            if is_recursive:
                body = (
                    f"SELECT a::bigint, b::bigint, c::bigint FROM ({body}) s UNION "
                    f"SELECT n.b::bigint, p.a, n.c FROM {name} p "
                    f"JOIN {self.random.choice(scope.relations)} n ON n.a = p.b"
                )
            select = self._generate_select(replace(scope, relations=scope.relations + (name,) * 4))
            mode = self.random.choice(["", "", "MATERIALIZED"])
            return f"WITH {'RECURSIVE' * is_recursive} {name} AS {mode} ({body}) {select}"

        nested_weight = int(scope.remaining_depth > 0)
        return self._choose(
            (16, lambda: self._generate_select(scope)),
            (2 * nested_weight, set_operation),
            (2 * nested_weight, lambda: with_query(False)),
            (nested_weight, lambda: with_query(True)),
        )

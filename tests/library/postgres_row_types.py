"""Makes PostgreSQL 15.20 accept the changes of types that 15.18 and Quorate accept.

15.20 refuses to change a type that a stored expression uses. The statement is then repeated while
pg_depend lacks that use, or between the removal and the creation of the table's own index, so that
its effects can be compared.
"""

import re

from psycopg import pq

_REFUSAL = re.compile(
    rb'cannot alter \w+ "(?P<altered>[\w.]+)" because (column "(?P<index>\w+_idx\d*)\.\w+"'
    rb"|(?P<object>(rule|function|procedure|trigger|constraint|index|default value|policy) .*))"
    rb" uses it"
)
_BEGIN = b"""
BEGIN;
CREATE TEMP TABLE hidden_dependencies (LIKE pg_depend);
CREATE TEMP TABLE dropped_indexes (name text, definition text)"""
_HIDE_OBJECT = b"""
INSERT INTO dropped_indexes SELECT indexrelid::regclass, pg_get_indexdef(indexrelid)
FROM pg_index JOIN pg_class own ON own.oid = indexrelid
JOIN pg_class altered ON altered.oid = indrelid
WHERE altered.relname = %(altered)s AND (own.relname = %(index)s
    OR pg_describe_object('pg_class'::regclass, indexrelid, 0) = %(object)s);
WITH hidden AS (
    DELETE FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'
    AND pg_describe_object(classid, objid, 0) = %(object)s RETURNING *)
INSERT INTO hidden_dependencies TABLE hidden"""
_DROP_INDEXES = b"""
DO $$ DECLARE index record; BEGIN
    FOR index IN SELECT DISTINCT * FROM dropped_indexes LOOP
        EXECUTE 'DROP INDEX ' || index.name;
    END LOOP;
END $$"""
_RESTORE_OBJECTS = b"""
INSERT INTO pg_depend SELECT * FROM hidden_dependencies
WHERE pg_describe_object(classid, objid, 0) || pg_describe_object(refclassid, refobjid, 0) NOTNULL;
DO $$ DECLARE index record; BEGIN
    FOR index IN SELECT DISTINCT * FROM dropped_indexes LOOP BEGIN
        EXECUTE index.definition;
    EXCEPTION WHEN undefined_column THEN NULL; -- The statement would have dropped the index.
    END; END LOOP;
END $$;
DROP TABLE hidden_dependencies, dropped_indexes"""


def _run_command(channel: pq.abc.PGconn, command: bytes) -> None:
    result = channel.exec_(command)
    assert result.status == pq.ExecStatus.COMMAND_OK, (command, result.error_message)


def repeat_refused_change(
    channel: pq.abc.PGconn, statement: bytes, result: pq.abc.PGresult
) -> pq.abc.PGresult:
    """Returns `result` of `statement`, or that of its repetition if it was such a refusal.

    If the statement ran in a block, it must have been the first one there.
    """
    is_in_block = channel.transaction_status != pq.TransactionStatus.IDLE
    commands: list[bytes] = []
    while match := _REFUSAL.match(result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b""):
        command = _HIDE_OBJECT % {
            group.encode(): pq.Escaping(channel).escape_literal(name)
            for group, name in match.groupdict(b"none").items()
        }
        if command in commands:
            break
        commands.append(command)
        if channel.transaction_status != pq.TransactionStatus.IDLE:
            _run_command(channel, b"ROLLBACK")
        _run_command(channel, b";".join([_BEGIN, *commands, _DROP_INDEXES]))
        result = channel.exec_(statement)
    if commands and channel.transaction_status == pq.TransactionStatus.INTRANS:
        # The statement fails if one of its indexes cannot be built.
        rebuild = channel.exec_(_RESTORE_OBJECTS)
        result = result if rebuild.status == pq.ExecStatus.COMMAND_OK else rebuild
    if commands and not is_in_block:
        _run_command(channel, b"COMMIT")
    return result

"""Generates random stored procedures that always terminate."""

import random
from dataclasses import dataclass, replace

SCHEMA = (
    "CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL)",
    "INSERT INTO t VALUES (0, 5), (1, 0), (2, 7), (4, -3)",
)
TYPES = ("INT", "TINYINT", "BIGINT", "DECIMAL(5,1)", "SMALLINT UNSIGNED")
CONDITIONS = (
    *("SQLEXCEPTION", "SQLWARNING", "NOT FOUND", "1062", "1264", "1644"),
    *("SQLSTATE '23000'", "SQLSTATE '45000'", "SQLSTATE '02000'"),
)


@dataclass(frozen=True)
class Scope:
    """What a statement can name."""

    variables: tuple[str, ...]
    callees: tuple[str, ...]
    depth: int = 0
    labels: tuple[str, ...] = ()
    loop_labels: tuple[str, ...] = ()
    cursors: tuple[str, ...] = ()
    is_in_handler: bool = False


class ProgramGenerator:
    """Each procedure has the parameters (IN a, INOUT b), and appends its path to @trace."""

    def __init__(self, seed: int):
        self.random = random.Random(seed)
        self.name_count = 0

    def generate_procedure(self, name: str, callees: tuple[str, ...]) -> str:
        body = self.generate_block(Scope(("a", "b"), callees))
        return f"CREATE PROCEDURE {name}(a INT, INOUT b INT) {body}"

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def generate_value(self, scope: Scope) -> str:
        variable = self.random.choice(scope.variables)
        number = self.random.choice((0, 1, 2, 3, 4, 90, 200))
        return self.random.choice(
            (
                *(str(number), variable, f"{variable} + {number}", f"{number} % 5", "NULL"),
                f"COALESCE({variable}, {number})",
                f"(SELECT n FROM t WHERE id = {variable})",
                f"(SELECT COUNT(*) FROM t WHERE n < {variable})",
            )
        )

    def generate_condition(self, scope: Scope) -> str:
        operator = self.random.choice(("<", "=", ">=", "<=>"))
        return f"{self.generate_value(scope)} {operator} {self.generate_value(scope)}"

    def generate_statements(self, scope: Scope) -> str:
        inner = replace(scope, depth=scope.depth + 1)
        return " ".join(
            f"{self.generate_statement(inner)};" for _ in range(self.random.randint(1, 4))
        )

    def generate_block(self, scope: Scope) -> str:
        label = self.create_name("block")
        variable = self.random.choice(("x", "y", "z"))
        default = self.generate_value(scope)
        text = f"DECLARE {variable} {self.random.choice(TYPES)} DEFAULT {default}; "
        scope = replace(scope, variables=(*scope.variables, variable))
        opening = ""
        if self.random.random() < 0.5:
            cursor = self.create_name("cursor")
            query = f"SELECT n FROM t WHERE id < {variable} ORDER BY id"
            text += f"DECLARE {cursor} CURSOR FOR {query}; "
            scope = replace(scope, cursors=(*scope.cursors, cursor))
            opening = f"OPEN {cursor}; "
        handler_scope = replace(
            scope, depth=scope.depth + 2, labels=(), loop_labels=(), is_in_handler=True
        )
        for condition in self.random.sample(CONDITIONS, self.random.randint(0, 3)):
            action = self.random.choice(("CONTINUE", "CONTINUE", "EXIT"))
            body = self.generate_statements(handler_scope)
            text += f"DECLARE {action} HANDLER FOR {condition} BEGIN {body} END; "
        body = self.generate_statements(replace(scope, labels=(*scope.labels, label)))
        return f"{label}: BEGIN {text}{opening}{body} END"

    def generate_loop(self, scope: Scope) -> str:
        label = self.create_name("loop")
        inner = replace(
            scope, labels=(*scope.labels, label), loop_labels=(*scope.loop_labels, label)
        )
        body = (
            f"SET counter = counter + 1; IF counter > 3 THEN LEAVE {label}; END IF; "
            f"{self.generate_statements(inner)}"
        )
        condition = self.generate_condition(scope)
        loop = self.random.choice(
            (
                f"LOOP {body} END LOOP",
                f"WHILE {condition} DO {body} END WHILE",
                f"REPEAT {body} UNTIL {condition} END REPEAT",
            )
        )
        return f"BEGIN DECLARE counter INT DEFAULT 0; {label}: {loop}; END"

    def generate_choice(self, scope: Scope) -> str:
        first, second = self.generate_statements(scope), self.generate_statements(scope)
        default = self.random.choice(("", f"ELSE {self.generate_statements(scope)}"))
        if self.random.random() < 0.3:
            operand = self.generate_value(scope)
            return f"CASE {operand} WHEN 0 THEN {first} WHEN a THEN {second} {default} END CASE"
        return (
            f"IF {self.generate_condition(scope)} THEN {first} "
            f"ELSEIF {self.generate_condition(scope)} THEN {second} {default} END IF"
        )

    def generate_statement(self, scope: Scope) -> str:
        if scope.depth < 4 and self.random.random() < 0.35:
            generators = (self.generate_block, self.generate_loop, self.generate_choice)
            return self.random.choice(generators)(scope)
        variable = self.random.choice(scope.variables)
        other = self.random.choice(scope.variables)
        number = self.random.randint(0, 6)
        trace = f"SET @trace = CONCAT_WS(' ', @trace, '{self.create_name('s')}', {variable})"
        statements = [
            *[trace] * 5,
            *[f"SET {variable} = {self.generate_value(scope)}"] * 3,
            f"SELECT {variable}, {other}",
            f"SELECT n INTO {variable} FROM t WHERE id = {other}",
            f"INSERT INTO t VALUES ({number}, {variable})",
            f"UPDATE t SET n = n + 1 WHERE id <= {variable}",
            f"DELETE FROM t WHERE id = {variable}",
            f"SIGNAL SQLSTATE '{self.random.choice(('45000', '01000', '02000'))}'",
            self.random.choice(("START TRANSACTION", "COMMIT", "ROLLBACK")),
            *(f"FETCH {cursor} INTO {variable}" for cursor in scope.cursors[-1:] * 2),
            *(f"CALL {callee}({other}, {variable})" for callee in scope.callees[-1:]),
        ]
        if scope.labels:
            statements.append(f"LEAVE {self.random.choice(scope.labels)}")
        if scope.loop_labels:
            statements.append(f"ITERATE {self.random.choice(scope.loop_labels)}")
        if scope.is_in_handler:
            statements += ["RESIGNAL", "GET STACKED DIAGNOSTICS CONDITION 1 b = MYSQL_ERRNO"]
        return self.random.choice(statements)

CREATE TABLE secret (id INT PRIMARY KEY, code CHAR(4) CHARACTER SET latin1 COLLATE latin1_general_ci, UNIQUE KEY (code))
INSERT INTO secret VALUES (1, 'ä'), (2, 'b'), (3, 'A'), (4, '['), (5, 'Å'), (6, 'z')
INSERT INTO secret VALUES (7, 'Ä ')
SELECT id, code = 'a', code LIKE 'Ä%', UPPER(code) FROM secret ORDER BY code
SELECT id FROM secret WHERE code > 'a' AND code < 'Z' ORDER BY id
CREATE SQL SECURITY INVOKER VIEW as_invoker AS SELECT COUNT(*) AS n, CURRENT_USER() AS account FROM secret
CREATE VIEW as_definer AS SELECT * FROM as_invoker
CREATE SQL SECURITY INVOKER VIEW outermost AS SELECT * FROM as_definer
GRANT SELECT ON programs.as_invoker TO clerk
GRANT SELECT ON programs.outermost TO clerk
GRANT SELECT ON programs.as_definer TO author
clerk> SELECT * FROM as_invoker
clerk> SELECT * FROM outermost
author> SELECT * FROM as_definer
GRANT SELECT ON programs.as_definer TO clerk
clerk> SELECT * FROM outermost
ALTER VIEW as_invoker AS SELECT MAX(id) AS n, CURRENT_USER() AS account FROM secret
clerk> SELECT * FROM as_invoker
GRANT SELECT ON programs.secret TO clerk
clerk> SELECT * FROM as_invoker
SELECT TABLE_NAME, SECURITY_TYPE FROM information_schema.VIEWS WHERE TABLE_SCHEMA = DATABASE() ORDER BY 1

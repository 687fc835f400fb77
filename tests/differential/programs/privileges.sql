CREATE TABLE secret (id INT PRIMARY KEY)
INSERT INTO secret VALUES (1)
CREATE PROCEDURE as_invoker() SQL SECURITY INVOKER SELECT id, CURRENT_USER() FROM secret
CREATE PROCEDURE as_definer() BEGIN SELECT id, CURRENT_USER() FROM secret; CALL as_invoker(); END
GRANT CREATE ROUTINE ON programs.* TO author
GRANT EXECUTE ON PROCEDURE programs.AS_DEFINER TO clerk
GRANT EXECUTE ON PROCEDURE programs.missing TO clerk
GRANT SELECT ON PROCEDURE programs.as_definer TO clerk
GRANT EXECUTE ON programs.secret TO clerk
REVOKE EXECUTE ON PROCEDURE programs.as_invoker FROM clerk
SHOW GRANTS FOR clerk
SELECT Db, User, Routine_type, Proc_priv FROM mysql.procs_priv
clerk> CALL as_definer()
clerk> SELECT id FROM secret
clerk> CALL as_invoker()
clerk> CALL missing()
clerk> SHOW CREATE PROCEDURE as_definer
clerk> SHOW CREATE PROCEDURE as_invoker
clerk> SELECT ROUTINE_NAME, ROUTINE_DEFINITION FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = 'programs'
clerk> SHOW TABLES
clerk> DROP PROCEDURE as_definer
clerk> ALTER PROCEDURE as_definer COMMENT 'x'
clerk> CREATE PROCEDURE mine() SELECT 1
clerk> GRANT EXECUTE ON PROCEDURE programs.as_definer TO author
GRANT ALL ON PROCEDURE programs.as_invoker TO clerk
clerk> CALL as_invoker()
author> CREATE DEFINER = owner PROCEDURE stolen() SELECT id FROM secret
author> CREATE DEFINER = CURRENT_USER PROCEDURE mine() SELECT id FROM secret
SHOW GRANTS FOR author
author> CALL mine()
CALL mine()
GRANT SELECT ON programs.secret TO staff
GRANT staff TO author
SET DEFAULT ROLE staff TO author
CALL mine()
REVOKE EXECUTE ON PROCEDURE programs.mine FROM author
CALL mine()
author> SHOW CREATE PROCEDURE mine
author> DROP PROCEDURE mine
DROP PROCEDURE as_definer
SELECT Db, User, Routine_type, Proc_priv FROM mysql.procs_priv
REVOKE ALL, GRANT OPTION FROM clerk
GRANT ALL ON programs.* TO clerk
SHOW GRANTS FOR clerk
REVOKE EXECUTE ON programs.* FROM clerk
SELECT Select_priv, Execute_priv, Create_routine_priv FROM mysql.db WHERE User = 'clerk'
REVOKE DROP ON programs.* FROM clerk
GRANT EXECUTE ON programs.* TO clerk
SELECT Drop_priv, Execute_priv, Create_routine_priv FROM mysql.db WHERE User = 'clerk'
GRANT DROP ON programs.* TO clerk
SHOW GRANTS FOR clerk

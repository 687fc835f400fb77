// Usage: node node_client.js PORT USER PASSWORD DATABASE
"use strict";

const assert = require("node:assert/strict");
const mysql = require("mysql2/promise");

async function main([port, user, password, database]) {
  const connection = await mysql.createConnection({
    host: "127.0.0.1", port, user, password, database, timezone: "Z", multipleStatements: true,
  });
  await connection.query(`CREATE TABLE items (
    id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE, price DECIMAL(8,2),
    sold DATETIME(3), image BLOB, tags JSON, is_new BOOLEAN)`);
  const item = {
    name: "it's 😀", price: "12.50", sold: new Date("2027-01-07T10:00:00.123Z"),
    image: Buffer.from([0, 255, 39]), tags: { a: [1, 2] }, is_new: 1,
  };
  const [{ insertId }] = await connection.query("INSERT INTO items SET ?", {
    ...item, tags: JSON.stringify(item.tags),
  });
  for (const method of ["query", "execute"]) {
    const [rows] = await connection[method]("SELECT * FROM items WHERE id = ?", [insertId]);
    assert.deepEqual(rows, [{ id: insertId, ...item }]);
  }

  await connection.beginTransaction();
  await connection.execute("INSERT INTO items (name, sold, image, is_new) VALUES (?, ?, ?, ?)", [
    "second", item.sold, item.image, true,
  ]);
  const [names] = await connection.execute("SELECT name FROM items ORDER BY name DESC LIMIT ?", ["1"]);
  assert.deepEqual(names, [{ name: "second" }]);
  await connection.rollback();

  const [update] = await connection.execute("UPDATE items SET price = ?", [12.5]);
  assert.deepEqual([update.affectedRows, update.changedRows], [1, 0]);
  await assert.rejects(connection.query("INSERT INTO items (name) VALUES (?)", [item.name]), {
    code: "ER_DUP_ENTRY",
  });
  const [results] = await connection.query("SET @a = 1; SELECT @a AS a; SELECT COUNT(*) AS n FROM items");
  assert.deepEqual(results.slice(1), [[{ a: 1 }], [{ n: 1 }]]);

  await connection.ping();
  await connection.query("SET NAMES latin1");
  await connection.changeUser({ user, password, database });
  assert.deepEqual((await connection.query("SELECT @a AS a"))[0], [{ a: null }]);
  await connection.reset();
  await connection.end();
}

main(process.argv.slice(2));

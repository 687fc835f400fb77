// Follows the binary log from its end, makes some changes, and prints their events as JSON.
import ZongJi from '@vlasky/zongji';
import mysql from 'mysql2/promise';

const options = { host: '127.0.0.1', port: Number(process.argv[2]), user: 'root', dateStrings: true };
const statements = [
  'CREATE DATABASE d',
  "CREATE TABLE d.t (id INT UNSIGNED PRIMARY KEY, kind ENUM('a', 'b'), price DECIMAL(6,2), day DATE)",
  "INSERT INTO d.t VALUES (4000000000, 'b', -1.5, '2024-02-29')",
  'ALTER TABLE d.t DROP price, DROP day, ADD document JSON',
  `UPDATE d.t SET document = '{"ü": [1, true]}'`,
  'DELETE FROM d.t',
];

const zongji = new ZongJi(options);
const rows = [];
zongji.on('error', (error) => {
  throw error;
});
zongji.on('ready', async () => {
  const connection = await mysql.createConnection(options);
  for (const statement of statements) await connection.query(statement);
  await connection.end();
});
zongji.on('binlog', (event) => {
  if (event.rows) rows.push([event.getEventName(), ...event.rows]);
  if (event.getEventName() !== 'deleterows') return;
  console.log(JSON.stringify(rows));
  zongji.stop();
});
zongji.start({
  startAtEnd: true,
  includeEvents: ['tablemap', 'writerows', 'updaterows', 'deleterows'],
});

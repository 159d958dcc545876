// Usage: node etcd3.mjs ENDPOINT...
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { after, test } from 'node:test';
import { Etcd3, EtcdLockFailedError } from 'etcd3';

const clients = process.argv.slice(2).map((hosts) => new Etcd3({ hosts }));
const [a, b] = clients;
after(() => clients.forEach((client) => client.close()));

test('keys', async () => {
  await a.put('feeder/7').value('open');
  await a.put('feeder/8').value('shut');
  assert.deepEqual(await b.getAll().prefix('feeder/').strings(), { 'feeder/7': 'open', 'feeder/8': 'shut' });
  const swap = () => b.if('feeder/7', 'Value', '==', 'open').then(b.put('feeder/7').value('shut')).commit();
  assert.equal((await swap()).succeeded, true);
  assert.equal((await swap()).succeeded, false);
  assert.equal((await a.delete().prefix('feeder/')).deleted, '2');
});

test('watch', async () => {
  await a.put('setpoint').value('49');
  const watcher = await b.watch().key('setpoint').withPreviousKV().create();
  const [[now, before]] = await Promise.all([once(watcher, 'put'), a.put('setpoint').value('50').exec()]);
  assert.deepEqual([`${before.value}`, `${now.value}`], ['49', '50']);
  await watcher.cancel();
});

test('a lease lasts until it is no longer renewed', async () => {
  const lease = a.lease(5, { autoKeepAlive: false });
  await lease.put('controller').value('alive');
  assert.equal((await lease.keepaliveOnce()).TTL, '5');
  const watcher = await b.watch().key('controller').create();
  await once(watcher, 'delete');
  assert.equal(await a.get('controller').string(), null);
  await watcher.cancel();
});

test('lock', async () => {
  await a.lock('breaker').do(() => assert.rejects(b.lock('breaker').acquire(), EtcdLockFailedError));
  await b.lock('breaker').do(() => {});
});

test('STM', async () => {
  const add = (client) =>
    client.stm({ retries: clients.length }).transact(async (tx) => tx.put('count').value((await tx.get('count').number()) + 1));
  await Promise.all(clients.map(add));
  assert.equal(await a.get('count').number(), clients.length);
});

test('election', async () => {
  const first = a.election('primary').campaign('a');
  await once(first, 'elected');
  const second = b.election('primary').campaign('b');
  assert.equal(await b.election('primary').leader(), 'a');
  await Promise.all([once(second, 'elected'), first.resign()]);
  assert.equal(await a.election('primary').leader(), 'b');
  await second.resign();
});

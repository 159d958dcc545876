"""Usage: python3 gateway.py ENDPOINT..."""

import sys
import unittest

from etcd3gw.client import Etcd3Client

# Its default path, /v3alpha/, has been gone from etcd since 3.4.
clients = [Etcd3Client(*endpoint.split(":"), api_path="/v3/") for endpoint in sys.argv[1:]]
a, b = clients[:2]


class Gateway(unittest.TestCase):
    def test_keys(self):
        self.assertTrue(a.create("feeder/7", "open"))
        self.assertFalse(b.create("feeder/7", "shut"))
        self.assertTrue(b.replace("feeder/7", "open", "shut"))
        self.assertFalse(a.replace("feeder/7", "open", "lost"))
        a.put("feeder/8", "open")
        self.assertEqual([value for value, _ in b.get_prefix("feeder/")], [b"shut", b"open"])
        self.assertTrue(a.delete_prefix("feeder/"))
        self.assertEqual(b.get("feeder/7"), [])

    def test_watch(self):
        events, cancel = b.watch("setpoint")
        self.addCleanup(cancel)
        for value in b"49", b"50":
            a.put("setpoint", value)
            self.assertEqual(next(events)["kv"]["value"], value)
        a.delete("setpoint")
        self.assertEqual(next(events)["type"], "DELETE")

    def test_lease(self):
        lease = a.lease(600)
        b.put("controller", "alive", lease)
        self.assertEqual(lease.refresh(), 600)
        self.assertIn(lease.ttl(), range(1, 601))
        self.assertEqual(lease.keys(), [b"controller"])
        lease.revoke()
        self.assertEqual(b.get("controller"), [])
        self.assertEqual(lease.refresh(), -1)

    def test_lock(self):
        with a.lock("breaker") as lock:
            self.assertTrue(lock.is_acquired())
            self.assertFalse(b.lock("breaker").acquire())
        self.assertTrue(b.lock("breaker").acquire())

    def test_members(self):
        members = a.members()
        self.assertEqual(len(members), len(clients))
        self.assertIn(a.status()["leader"], [member["ID"] for member in members])


unittest.main(argv=sys.argv[:1], verbosity=2)

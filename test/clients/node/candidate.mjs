// Usage: node candidate.mjs ENDPOINT
import { Etcd3 } from 'etcd3';

new Etcd3({ hosts: process.argv[2] })
  .election('primary')
  .campaign('next')
  .on('elected', () => console.log('campaign: elected'))
  .on('error', (error) => console.log('campaign:', error.message));

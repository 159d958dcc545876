package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// keptEpochs bounds the records of epochs.
const keptEpochs = 64

func (m *Machine) saveEpoch(record *pb.Epoch) {
	// Any later epoch was beyond the horizon.
	m.drop(span{epochs.append(nil, m.meta.epoch), epochs.all().to})
	row, _ := record.MarshalVT()
	m.store.Put(m.key(epochs, nil, m.meta.epoch), row)

	var keys [][]byte
	m.scan(epochs.all(), func(key, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	if len(keys) > keptEpochs {
		m.drop(span{epochs.all().from, keys[len(keys)-keptEpochs]})
	}
}

func (m *Machine) listEpochs(after uint64) *pb.EpochsResponse {
	response := &pb.EpochsResponse{IntactMillis: m.intactMillis()}
	m.scan(epochs.all(), func(_, row []byte) bool {
		if record := new(pb.Epoch); record.UnmarshalVT(row) == nil && record.Epoch > after {
			response.Epochs = append(response.Epochs, record)
		}
		return m.reserve(len(row))
	})
	return response
}

package watch

import v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"

func decodeChanges(changes []byte) (epoch uint64, events []*v1.Event, ok bool) {
	response, err := v1.OpenResponse(changes, nil)
	return response.GetHeader().GetEpoch(), response.GetHistory().GetEvents(), err == nil
}

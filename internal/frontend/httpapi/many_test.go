package httpapi

import (
	"strings"
	"testing"
)

func TestPutManyNamesWhatIsWrong(t *testing.T) {
	play(t, func(s *scene) {
		for body, want := range map[string]string{
			`{}`:                    `400 {"error":"invalid","message":"put or delete must name a key"`,
			`{"put":{"a":"1"}}`:     `"put must be an array of objects"`,
			`{"delete":["a"]}`:      `"delete must be an array of objects"`,
			`{"put":[{"key":"a"}]}`: `"put[0].value is missing"`,
			`{"delete":[{"key":"a"},{"key":"b","fence":{}}]}`:             `"delete[1].fence is not a field of this call"`,
			`{"delete":[{"key":"a"}],"if":[{"key":"a"}]}`:                 `"if[0].modified is missing"`,
			`{"put":[{"key":"a","value":"1"},{"key":"a","value":"2"}]}`:   `400 {"error":"invalid"`,
			`{"delete":[` + strings.Repeat(`{"key":"a"},`, 1000) + `{}]}`: `413 {"error":"too_large","message":"delete makes over 1000 keys"`,
		} {
			s.post("put-many", body).has(want)
		}
		s.post("list", `{"prefix":""}`).has(`"entries":[]`)
	})
}

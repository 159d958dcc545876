package etcdapi

import "testing"

func TestObserverHearsAProclamationThatACompactionOvertook(t *testing.T) {
	play(t, func(s *scene) {
		s.put("x/1", "a")
		o := s.watchElection()
		s.put("x/1", "b")
		s.settle()
		s.compact()
		if err := o.hears("x/1=a", "x/1=b"); err != nil {
			s.Error(err)
		}
	})
}

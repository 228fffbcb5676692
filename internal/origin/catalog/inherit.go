package catalog

import (
	"encoding/json"
	"errors"
	"maps"
)

// Inherit returns the snapshot from which a farm goes on when a log from before a restore replaces the restored one. That has no
// change of its own, but its hosts may have attached images since, and the operator may have forgotten members.
func Inherit(own, restored []byte, forgotten func(addr string) bool) ([]byte, error) {
	s, other := newState(), newState()
	if err := errors.Join(json.Unmarshal(own, s), json.Unmarshal(restored, other)); err != nil {
		return nil, err
	}
	news := News{}
	for id, host := range other.Hosts {
		if host.Version >= s.Hosts[id].Version {
			news[id] = Heard{Statement: host.Statement, Horizon: s.Seq, Recalled: true}
		}
	}
	s.hear(news)
	maps.DeleteFunc(s.Members, func(addr string, _ Member) bool {
		_, listed := other.Members[addr]
		return forgotten(addr) && !listed
	})
	s.loseOrigin()
	return json.Marshal(s)
}

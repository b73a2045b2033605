package resp

import (
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func parseSet(arguments [][]byte) (*write, error) {
	w := &write{request: commit.Request{Writes: []commit.Write{{Key: arguments[1], Value: arguments[2]}}}}
	for _, option := range arguments[3:] {
		switch {
		case isKeyword(option, "NX"):
			w.request.Conditions, w.reply = []commit.Condition{{Key: arguments[1]}}, writeReplyOKOrNull
		case isKeyword(option, "KEEPTTL"):
		case isKeyword(option, "EX"), isKeyword(option, "PX"), isKeyword(option, "EXAT"), isKeyword(option, "PXAT"):
			return nil, fmt.Errorf("SET option %s is not supported: keys are durable and do not expire", option)
		default:
			return nil, fmt.Errorf("SET option %.40q is not supported: use NX, or FCOMMIT with IFVERSION", option)
		}
	}
	return w, nil
}

func parseSetNX(arguments [][]byte) (*write, error) {
	w, err := parseSet(arguments)
	if err == nil {
		w.request.Conditions, w.reply = []commit.Condition{{Key: arguments[1]}}, writeReplyOneOrZero
	}
	return w, err
}

func parseMSet(arguments [][]byte) (*write, error) {
	if len(arguments)%2 == 0 {
		return nil, newArityError("mset")
	}
	writes := make([]commit.Write, 0, len(arguments)/2)
	for i := 1; i < len(arguments); i += 2 {
		writes = append(writes, commit.Write{Key: arguments[i], Value: arguments[i+1]})
	}
	return &write{request: commit.Request{Writes: writes}}, nil
}

func parseDel(arguments [][]byte) (*write, error) {
	writes := make([]commit.Write, 0, len(arguments)-1)
	for _, key := range arguments[1:] {
		writes = append(writes, commit.Write{Key: key, IsDelete: true})
	}
	return &write{request: commit.Request{Writes: writes}, reply: writeReplyDeletedCount}, nil
}

func parseFCommit(arguments [][]byte) (*write, error) {
	w := &write{reply: writeReplyIndex}
	request := &w.request
	for arguments = arguments[1:]; len(arguments) > 0; {
		switch name := arguments[0]; {
		case isKeyword(name, "SET") && len(arguments) >= 3:
			request.Writes = append(request.Writes, commit.Write{Key: arguments[1], Value: arguments[2]})
			arguments = arguments[3:]
		case isKeyword(name, "DEL") && len(arguments) >= 2:
			request.Writes = append(request.Writes, commit.Write{Key: arguments[1], IsDelete: true})
			arguments = arguments[2:]
		case isKeyword(name, "IFVERSION") && len(arguments) >= 3:
			version, err := parseIndex("IFVERSION", arguments[2])
			if err != nil {
				return nil, err
			}
			request.Conditions = append(request.Conditions, commit.Condition{Key: arguments[1], Version: version})
			arguments = arguments[3:]
		case isKeyword(name, "ID") && len(arguments) >= 2:
			if request.ID != nil || len(arguments[1]) == 0 {
				return nil, errors.New("syntax error: expected at most one ID, which is not empty")
			}
			request.ID, arguments = arguments[1], arguments[2:]
		case isKeyword(name, "EXPIRES") && len(arguments) >= 2 && !request.HasExpiry:
			expiry, err := commit.ParseCacheTime(string(arguments[1]))
			if err != nil {
				return nil, err
			}
			request.Expiry, request.HasExpiry, arguments = expiry, true, arguments[2:]
		case isKeyword(name, "TEXTINDEXES"):
			w.reply, arguments = writeReplyTextIndex, arguments[1:]
		case isKeyword(name, "JSONERRORS"):
			w.hasJSONErrors, arguments = true, arguments[1:]
		default:
			return nil, fmt.Errorf("syntax error at %.40q: expected ID request_id, one EXPIRES time, TEXTINDEXES, "+
				"JSONERRORS, IFVERSION key version, SET key value or DEL key", name)
		}
	}
	return w, nil
}

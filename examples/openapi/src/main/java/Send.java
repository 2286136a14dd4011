import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.SubmitRequest;

/**
 * Sends an action that is signed already, and reads Carol's balance, through a client that a stock generator has written. Such a client
 * checks no proof, so use it only with a node that you trust. Arguments: NODE-URL SIGNED-ACTION
 */
public final class Send {
    public static void main(String[] arguments) throws ApiException {
        var connection = new ApiClient();
        connection.updateBaseUri(arguments[0]);
        var node = new DefaultApi(connection);

        Long position = node.submit(new SubmitRequest().action(arguments[1])).getPosition();
        Long balance = node.getAccount("2-92", position).getValue().getBalance();
        System.out.println(node.getStatus().getPhase() + ": Carol has " + balance + " credits");
    }
}
